# Trace rows were silently misread

- **Found by** a model-run test of the operator's tools. Only the bug's name was kept, so it was reproduced from that.
- **Symptom.** An unclosed quotation mark in a note or comment hid all later rows. `1,500` before an empty last column became two values. A row whose quoted first cell began with `# ` was skipped. Of two equal column names the first was taken, and a second commented header with another order was ignored. 43 generated variants of encoding, line ends and layout showed no misreading.
- **Cause.** The reader accepted any field count and any quoted field, and recognized comments after removing quotation marks.
- **Fix.** The quoted cell is data. The other cases are errors that name the line or the column.
- **Remains.** Unquoted grouping cannot be detected unless its row has more fields than both the header and another row. The first rule, more than either, refused valid files with optional columns, as a model-run test of the fix found (`further_columns_may_be_numeric_and_omitted`).
- **Tests.** `ambiguous_traces_are_errors` and `quoted_notes_hide_no_row`.
