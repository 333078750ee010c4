# A grant reveals whether a team exists (open)

**Found by** a model-labelled review of the access checks. `test_grant_does_not_reveal_whether_a_team_exists` shows it.

**Cause.** A grant names a team id, so one for an unknown name fails.

Both fixes were rejected on paper. If the masters accepted and dropped such a grant, `team list` would reveal the same, and a mistyped withdrawal would leave the access with exit status 0.
If they stored it by name, the next team with that name would get access.
