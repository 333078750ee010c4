# Two messages contradicted the manual

**Found by** a model that tested the operator's tools.

**How it showed.** `init --masters-lost` advised to keep the lost masters running, to format every new one and to restart the chunkservers. A cluster that awaited its migration named releases before 0.3.0 as the obstacle, although 0.3.0 is one too.

**Cause.** `init` had one text for all changes, and the other message was from the migration to level 3.

**Fix.** The option has its own steps, and the message names 0.4.0.

**Test.** The test of `--masters-lost` in `test_init.py` checks the advice.
