# Formats in detail

Detail that [the manual](../../docs/README.md) leaves out, as it stood at `95dbc3a7`. [Why it is here.](../the-manual.md)

## Rosters and invitations

| name | fields |
|---|---|
| `charter` | name `text`, enrolment keys `[key]` (at most 64), signatures needed `number` |
| `row` | its `reporter`, its seat's first `reporter`, `key`, name `text`, site `text`, address `text`, the `time` from which the seat counts (0 for a founder), retired `flag` |
| `roster` | `charter`, version `number`, `[row]` (at most 65,536) |
| `signed roster` | `roster`, `[key, signature]` (at most 64) |
| `invitation` | the guest's `reporter`, `key`, name `text`, `signature` |

A sponsor can give one place to two keys. So a guest's fork is sent with its invitation. A node that
knows the place by another key holds nothing against its own guest, but keeps both papers and passes
them on, with that invitation after the others.

The *mesh id* is the hash of the charter. Roster and invitation files hold the same fields as JSON.

## Signatures

What is signed is the `text` `repmesh/DOMAIN`, the mesh id, and a subject.

| domain | signer | subject |
|---|---|---|
| `1/ROSTER` | an enrolment key | `roster` |
| `1/INVITATION` | the sponsor | `reporter`, `key`, name |
| `1/PROOF` | the node that made a proof | the `hash` of the file up to its last field |
| `1/SAMPLE` | any node, which never shows it | nothing. The signature seeds its private draws |
| `2/HEARTBEAT` | the reporter | `reporter`, stamp, `head`, `hash` of the sections. A page is signed by the heartbeat that has its stamp and names it |
| `2/CLAIM`, `2/CHECKPOINT` | the seat whose turn it is | the claim's turn and hash; the checkpoint's hash |
| `2/READINESS` | a seat | that it is ready for a roster |

## Beside the key

| in `last-seal/` | holds |
|---|---|
| `ID` | the tail: the last header of the key with that id, and up to 4 pages that are not stored yet |
| `ID.marks` | for each log, the end of the line that this node saw first |
| `ID.kept-pages` | for which pages it has given receipts |
| `ID.request-keys` | its log's idempotency keys |
| `ID.roster`, `ID.time` | the roster in force with its proof; the newest certificate's time |
| `KEYFILE.enforced-NAME` | a second copy of an enforcer's text file `enforced-NAME` in the data folder |

The first 512 bytes of an `ID` file are a CRC-32C `u32` of the rest, a length `u32`, and so many bytes that give the value's offset, length and checksum. A new value is written where the old one is not, so it takes one sync. Damage reads as no record.

## The data folder

lock                                   locked while a node runs
    store-v9-MARK/
      claims/N.segment                     the certified claims
      journal/N.journal                    vault pages and named values, as they came
      vault/REPORTER/N.part  N.full        volume N: pages 4096 × (N − 1) + 1 to 4096 × N
      vault/(1000000 + REPORTER)/          the index of that log, by prefix: see PageIndex
      vault/REPORTER/A-B.archived          empty: volumes A to B have been archived

`MARK` is 16 hexadecimal digits, drawn at random when the folder is made and never sent anywhere. A
node refuses a store of another version. An archive is a folder of such stores, with only `vault/`.

Every file of a store is a row of records, each starting at a multiple of 8, with zeros between and after.

| offset | field |
|---|---|
| 0 | the mark, `u64` |
| 8 | CRC-32C, `u32`, of the record's offset in its file as a `u64`, then its bytes from offset 12 on |
| 12 | length, `u32`: these 28 bytes and the content, at most 64 MiB |
| 16 | reporter, `u32`, or all ones for a named value |
| 20 | page number, `u64`; for a named value, the length of its name |
| 28 | the content, after the name if there is one |

A reader that finds no good record at an offset tries 8 bytes on. So damage costs only the records
that it touches, and content cannot pose as a record, since its author does not know the mark. Of two
records for one page or name the later counts, and the journal is later than any volume.

**Journal.** A sync appends what waits to the last file and calls `fdatasync` once. A new file is
begun at each start, after any failure, and at 16 MiB plus twice the size of the current values. A
closed file's pages are then appended to their volumes and its current values to the journal; once
all of that is synced, it is deleted.

**Volumes** hold `stored page`s. `.full` says that none of the 4,096 is missing, so the file need not be read
to find gaps. When a read or the scrub finds otherwise, it is renamed.

**Named values** are the roster, the guests and forks, the newest certificates, and how far repair has proved each log.

## The old formats

`repmesh.core.legacy` reads them, and nothing writes them.

| where | what |
|---|---|
| The store | `store-v8-MARK` becomes `store-v9-` with the mark xor `5555555555555554`. A record with the earlier mark is read with a 0 before its page, or `legacy-` before its name |
| An old page | A 0, its news as `bytes`, its header without the news' hash, a 1, the seal, and its entries and requests as `bytes` |
| An old header or signed head | The hash 00…08 stands where that of the entries or the sections would. The old header follows, with its seal in a signed head |
| `last-seal/ID` | Until the first tail is saved: `80 00`, the last seal as `bytes`, and the old list of kept pages |
| The value `waypoints` | For each 4,096th old page that a search has passed: the `hash` of the header that it began from, the page's head, and the `number` of the next entry |

## Limits of the upgrade

- **A block whose verdicts have expired needs the old disks of over 40% of the seats.** Nobody signed it, so a few disks look the same as liars. If over 60% come up without it, it is dropped. The same goes for a lift or a debt. So wipe no node until the mesh is `fresh`.
- Until it is `fresh`, a node that was wiped, or had missed a lift, may enforce the lifted block. It says `stale`.
- Old pages have no short proof. Up to 80 seats, the word of enough witnesses stands in for one. Above that, a node's first read of an old entry fetches the header of every old page after it, about 150 bytes each.

## Checking the upgrade

`UpgradeTest` starts real nodes on folders that the three versions wrote. For real processes under load, build an old commit, and run:

    scripts/upgrade record OLD_CHECKOUT /tmp/old --archive
    scripts/upgrade check /tmp/old

Of seven seats, that wipes one, starts one late, never starts one, and kills three during their first starts. It then checks every acknowledged entry, a sample of retries, every block and weight, and the block lists throughout.

## Checking a rolling upgrade

scripts/rolling-upgrade /tmp/rolling

This builds a later version, with a new field in every message, section, page, claim and finding, and a new section, message and kind of finding.
It takes five real nodes there one by one, and back, at 150 verdicts a second each. It fails if a running node refuses a post, is not fresh, or takes 10 s to block, or if an acknowledged entry is lost.

In a run on 18 shared and overloaded cores, 212,881 verdicts were acknowledged, the slowest in 2.0 s, and the slowest of 565 blocks was everywhere in 1.4 s.
