# An overlong line with escapes got no outcome

- **Found by** a model-run test of `pipe`'s input.
- **Symptom:** 7 of 400 oversized sends gave an `error` line without an `id`, instead of `too_large`.
- **Cause:** The reader joins the two ends of such a line, and the first could end inside a JSON escape.
- **Fix:** The cut moves before that escape.
- **Test:** `finds_id_of_overlong_line_wherever_its_escapes_fall`.
