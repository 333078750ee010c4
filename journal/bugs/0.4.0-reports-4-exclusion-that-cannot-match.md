# An exclusion that could not match protected nothing from `--delete`

**Found by** a model that tried the bug reports of other tools. `get -r --delete --exclude /full/path/renders`, or `'*.{exr,dpx}'`, removed those files permanently.

**Cause.** Patterns are relative to the copied directory, and braces are literal. Both patterns were valid, and matched nothing.

**Fix.** `ExclusionFilter` refuses a pattern that begins with the source or the destination, or that has `{a,b}`. Interpreting them instead would silently change what an existing pattern selects.

**Cost.** A pattern that means these characters literally needs a backslash.

**Test.** `test_pattern_that_cannot_match_deletes_nothing`.
