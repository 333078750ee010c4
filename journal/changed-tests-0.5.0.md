# Review of the tests that changed since 0.4.0

The review compared 918f0438 with a4098826 by reading; it ran no test. Pure additions are omitted. Ids such as N10 name known bugs of 0.4.0. Two tests remain weaker; five others were weaker at first, and were corrected.

| Test | What changed | Verdict |
|---|---|---|
| `SilentRackTest.ReadsOnFullLinksLeaveASilentRackWithinFiveSeconds` | The limit is 6 s instead of 5 s, and the name omits it. A strict expected failure holds 100 schedules to 5 s | **WEAKER.** The old test depended on its schedule (N83), but asserted a real promise, and the latency (N57) is not fixed. A pause of 5 to 6 s fails nothing |
| `OverloadFactorTest.ExcessIsRefusedIfOneLinkLimitsManyDisks/0` | The p99 limit at the factor 1.25 is 2.7 s instead of 2 s. A strict expected failure holds 24 seeds to 2 s | **WEAKER**, for the same reason (N56, N83). A p99 of 2 to 2.7 s fails nothing. The factors 2 and 5 keep 2 s. The limit has since been [restored](bugs/0.4.0-N56-late-first-refusal.md) |
| `test_entries_that_the_destination_has_lost_are_restored` | The moved directory is a separate step, which is a conflict and needs `--overwrite` | As strict, after a correction: the silent repair of the move was mirror-6, and the lost entries are still restored without the option |
| `test_reports_tell_a_degraded_stripe_from_a_lost_one` | Expects 2 tolerated racks instead of 1, and "4 more members" in the details instead of the first line. Waits while `status` says NOT CHECKED | As strict, after a correction: the old count and line were dashboard-3 and dashboard-1, and the first checked report must be right |
| Expected failure `test_fsync_does_not_wait_for_a_rename_after_an_eviction`; `test_fsync_beside_a_rename_completes_after_an_eviction` | Now the regular `test_fsync_does_not_wait_for_a_rename[evicted]`, and the expected failure `test_unprivileged_fsync_does_not_wait_for_a_rename` | Stricter for a privileged mount, where N42 is fixed. As strict without `CAP_SYS_ADMIN`, after a correction: the stall is shown, and an `fsync` that does not complete fails the test |
| `test_status_names_a_leader_without_space_for_a_snapshot` | An expected failure (N28) became a regular test. It requires the leader's name, and reads `status` directly after the failure instead of 2 s later | Stricter, after a correction: the first report decides, and only a change of the leader repeats the attempt |
| `test_unmount_succeeds_directly_after_a_truncation` | An expected failure (N77) became a regular test | Stricter, after a correction: the same 40 rounds. The rest of N77 has a new expected failure |
| Expected failure `test_reads_on_full_links_leave_a_silent_rack_within_five_seconds` | Strict, over 100 schedules that include the old one | Stricter |
| Expected failure `test_repair_of_four_chunks_for_each_server_meets_the_bound` | Became `ShortRepairTest.MeetsTheBoundWithThreeToFiveLostChunksForEachServer` | Stricter: the same model, 50 seeds and bound, and also the cap. The rest of N47, small chunks, has a new expected failure that is not strict |
| Expected failure `test_older_backup_with_a_later_time_needs_the_option` | Became `BackupClockTest.OlderBackupWithALaterTimeNeedsTheOption` | Stricter: the same scenario, with the message and a backup of the frozen state. The silent acceptance of N1 is fixed; a needless demand for the option has a new expected failure |
| Expected failure `test_compacted_chunk_is_charged_to_its_team` | Became `CompactionTest.ChargesEachTeamForTheChunkOfItsFiles` | Stricter: two teams, the owner and exact counts. That part of N39 is fixed from level 5 on |
| `test_suspended_put_of_0_1_0_does_not_change_what_its_repetition_published` | Replaces the reproduction script of K2, and reads the result with the current client | As strict: the same release, sizes, order and comparison. It also waits for an open chunk instead of 1 s, and requires the suspended `put` to fail. No run against 0.4.0 is recorded |
| `ParitySpaceTest.PurgeFreesNearlyFullClusterAfterDeletionDelay` | Split into `PurgeFreesFullClusterAfterDeletionDelay` and `PurgeFreesNearlyFullClusterWithoutGapInProtection`. `FillDisks` first waits 10 s | As strict: the old test asserted N10. A full cluster keeps the old limit; a nearly full one must keep its parity, and has only the general timeout |
| `test_purge_frees_the_members_of_stripes_on_a_nearly_full_cluster` | Now `test_only_a_full_cluster_removes_a_stripe_to_free_its_members`: the stripe stays with 8 MiB free, and goes with 3 MiB instead of 6 MiB | As strict: the removal while writes were accepted was N10. The limit of 10 s is unchanged |
| `ColdPlannerTest.RegroupsTheEmptiestStripeIntoTheOthers` | Now `...OnceItHasCopies`; the optional stripe moved to `OnlyAVacancyStartsARegrouping` | As strict: the old result was the removal before a replacement (leads-3). It also checks the plans, but no case mixes required and optional stripes |
| `ColdPlannerTest.LoneSparseStripeIsNarrowedUnlessCopiesAreCheaper` | Now `...HoweverFewMembersItHas` and `StripeThatExceedsTheCodeIsDissolved` | Stricter: the old test asserted that three members leave the cold class (stripes-6) |
| `ColdPlannerTest.NarrowsEveryStripeWithoutSpaceForCopies` | A byte limit replaces a flag | As strict: the same assertions, one byte below the need |
| `StripePlannerTest.MergesManyNarrowStripesOfOneServerSet` | Now `MergesManyNarrowStripesOnlyIfTheyKeepTheirSpread` | Stricter: the old merge was stripes-3. Twenty stripes must still merge if they keep their spread |
| `StripeSpreadTest.ShapeFollowsTheSizeOfTheCluster` | Also matches the new third field | Stricter |
| `test_commands_change_cold_files` | Expects "parity chunks were read" | Stricter: the old text was N21 |
| `test_audit_reports_an_open_replica_without_its_last_record` | Expects "cannot tell damage from an interrupted append" instead of "1 damaged replica" | As strict: the command must still fail and count the replica. The diagnosis is less definite, because the disk alone cannot tell this damage from N26 |
| `test_dashboard_shows_400_racks_and_keeps_markup_as_text`; the cases of `test_alert_rules.py` | One more faulty rack; new gauges and faults | Stricter |
| `test_renames_move_no_data_and_appends_only_their_bytes` | With `--delete`, the trash also has `moved-log` and `old` | As strict: still an exact list and 8 copied bytes. A rename before the update was N23 |
| `test_file_that_someone_else_writes_during_the_run_stays` | Waits for a staging file instead of a new directory | As strict: the write still comes between the plan and the change, and the assertions are the same |
| `test_first_run_copies_all_properties`, `test_killed_run_shows_no_partial_file_and_is_resumed` | List only the uploads below their own destination | As strict: the others belong to other tests of the shared cluster |
| `restore_backup` of `test_sync_recovery.py` and `test_recovery_limits.py` | Accepts options for `accept-restore` | As strict: the same steps by default |
| `test_tree_upload_fails_if_a_restore_undoes_its_files` | Holds the upload at the file's first `pread64` instead of its `openat` | As strict: one file is still stored before the restore and one after it |
| `test_logged_lifetime_protects_the_trash_across_a_restart` | `reset` has `--force`, after asserting the refusals without it | Stricter: the silent purge was an unsafe default |
| `test_key_with_a_path_reaches_nothing_else` | Also calls `CreateBucket` | Stricter |
| `ManifestTest.AcceptsTheFormatsOfOtherPrograms`, `ParsesEveryPathThatItFormats` | The parser keeps `.\`; more formats | As strict: dropping it was user-13. `OffersTheLiteralPathBeforeItsOtherMeanings` and the unchanged test of a Windows manifest cover that path |
| `ExclusionFilterTest.*` | Pass the roots; more refused patterns | Stricter |
| `KernelSizesTest.*`, `ColdStripeTest.*` | The fixtures follow new parameters | As strict |
| `FeatureLevelFieldsTest.EveryNewFieldOfACommandIsListed` | Also freezes the fields of level 4 | Stricter |
| `test_mapping_is_served_exactly_if_splice_bypasses_the_page_cache` | Deleted; `test_program_maps_its_input` requires the opposite | As strict: it asserted the refusal of mappings (mount-3, N41). The rest of N14 is reachable by default again, and has an expected failure |
| `test_sendfile_returns_no_zeros_during_an_expiry` | Now `..._during_a_lapse` | Stricter: the page must be cached and the read pending, and a stopped mount is a second case |
| `test_unreachable_mount_sends_no_old_page`, `test_script_runs_without_a_mapping` | Moved to `test_mount_sendfile.py`; the page fault must succeed | Stricter, and as strict |
| All mount tests with `--allow-mmap` or `mount_options` | The option is removed | As strict: it is the default, and the assertions are the same |
| `test_raise_names_the_clients_that_level_4_refuses` | Now `test_migrated_cluster_refuses_clients_without_a_level` | As strict: the search for clients needed a served level 3. The refusal of three releases stays, with a write added; an old gateway is no longer tried |
| `test_restore_fails_a_writer_of_an_earlier_release` | Deleted | As strict: only level 3 served those writers |
| `test_client_changes_nothing_on_masters_of_0_3_0_below_level_3` | Now also at level 3, without the final raise and `mkdir` | As strict: the client needs masters of 0.4.0 |
| The other tests of `test_migration.py`, `test_stored_cluster.py` and `test_legacy_backup.py` | Expect level 4 instead of 3; most add 0.3.0 or 0.4.0 | Stricter |
| `test_existing_data_is_encoded_and_survives_the_loss_of_its_holders` | No refusal at level 3, and no manual raise | As strict: the migration raises the level |
| `test_upgrade.py` | The previous release is 0.4.0 | As strict: a rolling upgrade from 0.3.0 needs a served level 3 |
| `DirectoryVersionTest`, `ConditionalMutationTest`, `RestoreTest.FeatureLevelIsRaisedOnlyAfterTheAcceptance`, the simulator's initial level | Levels 4 and 5 instead of 3 and 4 | As strict: both served levels |
| `RestoreDataTest` (the migrations), `RestoreOrderTest.FormattedServerDoesNotConfirmAMasterThatAppliesLevel3Late` | Migrate to level 4; the latter is now `...AppliesTheMigrationLate` | As strict |
| The simulator's `InvariantChecker::CheckMasters` | Compares states every 5 s during the new lasting faults | As strict: all earlier phases keep their interval |
| Audit check `mirror`, and its samples in `test_audit_checks.py` | A file must be a version of its own path | Stricter: undoes N84 |
| Audit: `record_disk_audit`, `_run_holder_destruction` | The first waits up to 60 s for the count of tolerated failures; the second treats an unchecked count as 0 | As strict: the count can now be `null`. The second then omits its fault, as it did below 3, but follows a successful `wait-healthy` |
| `test_manual_names_exactly_the_expected_failures` | Reads the README's known issues | As strict: the list moved |
| `test_real_steps_can_be_scheduled` | Two exclusive steps, both last | As strict |
| The scripts of `test_known_bugs.py` | The timeout is 600 s instead of 420 s, for new scripts | As strict: it bounds the harness, and each script judges its own promise |

## From 6ce9c7e1 to 649ebc7e

A model that wrote none of these changes read them; it ran no test. Pure additions are omitted. No test of the repository is weaker, but one reproduction script outside it is.

| Test | What changed | Verdict |
|---|---|---|
| Reproduction `regrouping_removes_parity_of_cold_files.py` | Watches for a gap in the parity until no member is vacant, instead of until two stripes remain | **WEAKER.** Three stripes can be right, but it accepts any number, so it can stop before a merge. Its author reports that it still fails on 0.4.0 |
| Expected failure `tree_uploads_stall_another_team` | Became `SmallFileCrowdTest.ClientsThatRetryRefusalsDoNotStallASmallWrite` | As strict: 1 s instead of 5 s, it failed before the fix, and the script [passed twice](bugs/tree-uploads-stall-another-team.md). The simulation has no second team and drops no packets |
| `test_new_backup_frees_a_purged_chunk_that_grew_after_the_restored_state` | Repeats its preparation until the file has one chunk | As strict: only the precondition is repeated, and the assertions are the same. The cause of the original failure is inferred |
| `ColdReportTest.FrozenMastersDoNotVouchForDeletedMembers` | The server is already dead in the backup | As strict: the same state and assertions. It does not cover a server that stays suspect during the freeze |
| Expected failure `test_simulated_faults_keep_every_margin` | Became `simulation_margins_*` | Stricter: the same six seeds must pass |
| Expected failures `test_recovery_keeps_its_suffix_after_20_later_leaders`, `test_crash_loop_is_repaired_beside_restarts_of_masters`, `test_disk_with_errors_is_replaced_after_a_short_dead_timeout` | Became cases of `ManyLeadersTest`, `RepeatedFaultTest` and `DiskHealthTest` | Stricter: the same faults and limits must pass, and the first also cuts the power of the chunkservers |
| Expected failure `old_master_disk_joins_after_servers_were_replaced` | Became a cluster test | As strict: two of four known servers are dead instead of drained, after a recovery instead of a restore. A power cut is a second case |
| Expected failures `test_finish_sync_needs_no_base_from_the_trash`, `test_download_notices_a_mapped_store_on_tmpfs`, `test_large_s3_copy_of_unnoticed_damage_replaces_nothing`, `test_tree_upload_does_not_recreate_a_removed_file`, `test_recovery_restores_the_attributes_of_a_directory`, `test_recovery_returns_to_a_time_between_alternating_recoveries` | Became regular tests | Stricter: the same triggers, mostly with more cases or an exit status. Purged files and `Concatenate()` have new expected failures |
| Expected failure `test_refused_publication_keeps_content_that_cannot_be_staged` | Its case of a directory became `RefusedContentOutlastsADirectoryAtItsPath` | Stricter: it also compares the content. The case of the quota stays |
| Expected failures `test_team_with_one_stream_gets_an_equal_share`, `test_readers_do_not_wait_for_a_slow_cache_server`, `test_short_repair_with_a_damaged_source_meets_the_bound` | 15 servers instead of six; 100 and eight seeds instead of one | Stricter: the same limits, and the first two are now strict |
| Expected failures `test_later_backup_outlasts_an_accepted_older_one_and_three_disk_losses`, `test_chunk_of_0_2_0_that_is_kept_for_a_master_is_repaired` | Wait up to 10 s for health before the read | As strict: a replica that is not yet found no longer counts as the bug |
| `LinkCheckTest`; `SimulatedCluster`; `test_backup_is_restored_on_new_hosts_while_the_chunkservers_run` | Extracted helpers, and a port for each node | As strict |
| `test_replacement_of_all_masters_needs_the_flag_for_their_loss`, `test_copy_of_unnoticed_damage_replaces_nothing`, `test_new_chunkservers_do_not_vote_for_the_acceptance_of_a_restore`, `test_masters_restart_without_a_rack_and_with_a_disk_from_before_a_recovery` | More assertions or cases | Stricter |
| Audit checks `mirror`, `no_hang` and `storage_classes` | Shorter limits, recorded downloads, and a wait for the encoding that must succeed | Stricter: that wait has 600 s instead of 30 s, but its timeout had skipped the check |
| Audit: the reads while holders are destroyed; `documented_errors`; `test_audit_run.py` | The first omit wide files; the second accepts refusals of the new restricted keys; the third does not require the new `slow_server` | As strict: wide files keep their own reads and check, and the other two concern only new workloads |
| Audit: the outcomes of commands | A missing parent directory counts as `not_found` instead of `unknown` | Stricter, after a correction: the first text also matched indefinite outcomes |
| `test_snapshot_inside_the_tree_shares_the_data_of_unchanged_files` | Added, and deleted when [its fix was undone](bugs/mirror-sends-every-snapshot.md) | As strict as at 6ce9c7e1: the known issue is restored, and `mirror_copies_every_snapshot_in_full` stays |
| Expected failures `test_distant_sync_succeeds_beside_a_busy_writer`, `test_failback_passes_a_locked_file_that_the_second_site_has_changed`, `test_recovery_undoes_the_rename_of_a_rewritten_directory` | New; they check the exit status or the message | Stricter, after a correction: the first passed after a crash, and the others took any failure for the bug. The first now counts a run of over 100 s as its bug |

Every test that the README's known issues name exists. One issue was deleted too early, and is restored: [its fix](bugs/cold-readers-decode-on-full-links.md) is bounded, so by the code
more than about 64 readers of a full link still decode. The clause about stripes that are too wide at level 4 was deleted because a model saw such a stripe replaced.

Two new scripts can fail CI by chance with a harness error: `lossy_server_delays_uploads` if an upload fails under its packet loss, and `repair_exceeds_link_cap` if its capture drops a frame or its repair exceeds 150 s.
