# A server that held cancelled requests took four times the memory

- **Found by** a model-run test of [the fix for forgotten cancellations](cancellation-is-forgotten.md), which had caused it.
- **Symptom.** After 2.4 million cancellations, a server that held its last 72,000 requests had 104 MB, and still 86 MB when it was idle and held none. aa69945 had 27 and 12 MB, and this version without that fix 32 and 15 MB.
- **Cause.** Not a leak: the memory was the same after 0.8 million. The set of cancellations grew by an entry per held request and never shrank, and each eviction built a second set. Both sets, a list and the registrations stored whole message identifiers of 64 bytes.
- **Fix.** An eviction moves the cancellation into the request's registration, so the set has at most 65,536 entries again. All store only the identifier's key, of 24 bytes.
- **Result.** 47 and 26 MB, in one run. The rest is the registrations, and memory that the allocator keeps.
- **Test.** `cancellations_of_held_requests_take_little_memory`. Its peak fell from 61 to 20 MB.
