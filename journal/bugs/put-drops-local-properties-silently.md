# `put` dropped hard links, extended attributes and ACLs silently

**Found by** a model that tried an archive's migration. Errors for names that are not UTF-8 also did not say which files they meant.

**Cause.** The upload never looked at those properties, and printed the error of a request without its path.

**Fix.** `put` counts the paths that have each property, and warns once. SELinux labels are not counted, because every file has one. Each error of a tree copy names its entry.

**Test.** `test_upload_warns_about_properties_that_it_drops`, `test_upload_names_each_file_whose_name_is_not_utf8`.
