# A bracket expression excluded names that share only a byte with it

**Found by** a model that tested `sync` and tree copies. `--exclude '*[éè]*'` also omitted `München.mov`, with exit status 0.

**Cause.** After a mismatch of the characters, `fnmatch` of glibc 2.36 tries the bytes.

**Fix.** `MatchesGlob()` matches code points itself. No flag of `fnmatch` disables the second attempt. Equivalence classes (`[[=a=]]`) and collating symbols are no longer recognized.

**Test.** `GlobTest.MatchesCharactersInsteadOfTheirBytes`. `AgreesWithFnmatchForAscii` compares all patterns of up to three elements with `fnmatch`.
