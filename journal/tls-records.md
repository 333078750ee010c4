# TLS records outside OpenSSL

## Problem

TLS multiplied the CPU time of a write by 2.6. A byte of a write is encrypted three times and decrypted three times. Debian 12 has OpenSSL 3.0, whose AES-GCM
does not use VAES, and libssl copies each record into and out of its own buffers.

## Options

Prototypes on commit 6ede0c6, with one stream on loopback and a busy AMD EPYC. Cells are CPU s/GiB of the client and all chunkservers, as medians of seven runs.

| Option | Write | Read | Verdict |
|---|---|---|---|
| No TLS | 2.59 | 1.08 | The floor |
| libssl 3.0 | 7.46 | 2.46 | |
| libssl 3.5 | 4.93 | 1.66 | Debian 12 has no package. The build would have to download it, and rackfs would have to ship its security updates |
| Own records on ipsec-mb 1.3 (chosen) | 3.97 | 1.37 | A Debian package, maintained by Intel |
| Encrypting the payload only in the client | 2.42 | 1.23 | Changes the protocol and the stored data |
| Kernel TLS | | | Not measured: the test machine's kernel does not offer it |
| An OpenSSL provider on ipsec-mb | | | Not built. It keeps libssl's copies, so it can at best match 3.5 |

Without VAES, ipsec-mb is no faster than OpenSSL (0.27 against 0.25 s/GiB for one pass), so other processors use OpenSSL's cipher under the same record code.

## Risk

The handshake stays in OpenSSL, which passes the two traffic secrets through its key log callback. What rackfs implements is the framing, the nonces, the
derivation of key and IV, and KeyUpdate. The tests exchange records of about 1,800 sizes, padding and key updates with libssl under both ciphers, and flip every bit of a record.
The records are standard, so 0.3.0 needs no negotiation. No alert is sent for an invalid record; the connection closes.

Decryption writes into the caller's buffer before the tag is compared. A record that fails is zeroed there, and is never counted as received.

Initializing ipsec-mb, with its self-test, takes 0.4 ms at the first encrypted connection of a process.

## Result

[Dense servers](dense-servers.md) has the profiles and rates.
