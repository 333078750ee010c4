# A directory was visible before its attributes

**Found by** a model that tested the clients. An S3 put of `dir/` whose gateway paused undid an acknowledged delete, and HEAD saw the object without its metadata.
`mkdir(path, 0700)` showed 0755 to another mount, and undid that mount's `chmod`.

**Cause.** `CreateDirectory` took no attributes, so both clients sent a second mutation. The gateway began again if a delete came in between.

**Fix.** From level 3 on, `CreateDirectory` sets attributes in the same command. On an existing directory it replaces those with a given prefix, which the gateway uses for the headers.
A leader drops the new fields below level 3, where the clients still send the second mutation. Files and symbolic links already get their attributes with their publication.

**`put -r`.** A model that read this fix found the same second mutation there. A file's job could also create its parent, without a mode, before that directory's job. The creation now has the mode, and
each job waits for that of its parent. `test_uploaded_directories_appear_with_their_modes` saw 0755 before. A copy still sets the modes of existing subdirectories. In three alternating runs on a loaded
machine, 550 directories with 2,000 small files took 1.04 to 1.30 s before and 1.36 to 1.49 s after.

**Still open** below level 3, whose log has no such command. A gateway cannot report success after a refused second step, because an evicted history refuses it too.
Two commands leave a state between them, which any master can serve and a leader's failure can make final. Preparing the directory under another name and renaming it would show that name instead.

**Tests.** `test_directory_attributes.py` and `AbsentPathTest.CreationWithAttributesChangesANewOrExistingDirectory`; `test_directory_key_at_level_2_appears_with_its_metadata` and
`test_directory_at_level_2_appears_with_its_mode` are expected failures.

**Cost.** Two fields of level 3. A creation with attributes is not batched, like the update that it replaces.
