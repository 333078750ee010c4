# Degraded reads bypassed request admission

**Found by** a model that tested flow control. With two of 13 servers down, 13% of the reads of cold files had no answer for 10 s. 0.4.0 has it.

**Cause.** A read was announced only to locations that are not suspect, and decoders are always marked so. A cold chunk's only disk was also charged a third of the read.

**Fix.** A read without a good replica is announced to its first decoder, and states between how many disks its cost is divided. The script then had 2% without an answer for 10 s.

**Remains.** The decoder is charged the size of the read, not that of its inputs.
