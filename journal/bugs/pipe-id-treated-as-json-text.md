# `pipe` compared and measured an `id` as JSON text

- **Found by** a model-run test of `pipe`'s input.
- **Symptom:** A cancel with `"\u00e9"` did not find the send with `"é"`, and an `id` of 400 bytes was refused when its characters were escaped.
- **Cause:** The raw text served for the length and for comparisons.
- **Fix:** `decode_id` gives the string's value for both. The outcome still echoes the raw text.
- **Test:** `cancel_finds_an_id_that_is_escaped_differently` and `limit_on_id_counts_decoded_bytes`.
