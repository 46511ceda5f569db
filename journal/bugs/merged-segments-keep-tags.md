# A flow kept its tags although LRO merged them into records

- **Found by** the fault simulator, in seed 98991 after a change of timing.
- **Symptom.** A flow delivered about 370 small messages a second for 8 s after its faults had ended, and a later long message was refused.
- **Cause.** LRO gave a tagged segment the window of the record behind it, so it was dropped as a bad record and cost a timeout. Only rejected tagged packets counted towards the change to chunks.
- **Fix.** Bad records count too.
- **Cost.** 32 corrupted records without tagged packets between them also make a flow use chunks.
- **Test.** Seed 98991 of `seeded_schedules_keep_every_promise`.
