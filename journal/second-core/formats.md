# Formats

What nodes send to each other (version `repmesh/17`) and keep on disk (version 8). The bytes of one
sample of every message are in `core/src/test/resources/repmesh/core/wire/frames.txt`, and those of
a disk record in `FileDiskTest`. A test fails if either changes.

## Primitives

Fields follow each other with no tags and no padding. Whatever breaks a limit below, is cut short,
or has bytes left over is malformed.

| name | encoding |
|---|---|
| `u8`, `u16`, `u32`, `u64` | big-endian |
| `number` | 1 to 8 bytes, seven bits to a byte, lowest first; the top bit says that more follow. 300 is `ac 02` |
| `flag` | a number, 0 or 1 |
| `bytes` | a number, then so many bytes |
| `text` | bytes: at most 255, all ASCII |
| `[X]` | a number, then so many X |
| `X?` | a flag, then X if it is 1 |
| `hash` | 32 bytes of SHA-256 |
| `key`, `signature` | 32 and 64 bytes of Ed25519 |
| `reporter` | a number below 589,824: a row of the roster, or for a guest 65,536 + 8 × its sponsor's row + its place |
| `time` | a number: milliseconds since 1970 |

A number has only its shortest form: a last byte of 0 after another is malformed. The hashes and
signatures of headers and papers are over the value written anew, never over the bytes that came.

A `prefix` is a `u8` shape, then as many bytes of the address as its length needs, with no host bit
set. The shape is the length for IPv4 (16 to 32), and 33 + the length for IPv6 (32 to 128, and not
within `::ffff:0:0/96`).
`198.51.100.0/24` is `18 c6 33 64`, and `2001:db8::/48` is `51 20 01 0d b8 00 00`.

## Logs

| name | fields |
|---|---|
| `entry` | kind `number`, `prefix`, category `number`, confidence `u8` |
| `request` | the first 16 bytes of the `hash` of the idempotency key, offset in the page `number`, count `number` |
| `body` | `[entry]`, `[request]` |
| `items` | their count as a `number`, then groups of bits (below), padded with zeros to a whole byte |
| `notice` | `prefix`, a `number` (+1 if the quorum accuses, +2 × a step), and if the step is 0 the quorum's `time`. A step of 2n + 1 means n ms after the time of the notice before, and 2n means n ms before it. A list of them that is not empty starts, before its count, with the `number` 10,001 and the `seats` under which they are given. Older pages lack that |
| `seats` | a `number`: the low 56 bits of the first 8 bytes of the hash of the `number`s of the keys that count, with the lowest bit set |
| `leaf` | the leaves skipped since the one before `number`, a `u8` with a bit for each entry that is passed on (lowest first), all the `entry`s of that leaf |
| `excerpt` | `sealed`, `[leaf]` (1 to 64), then the `hash` of each largest subtree with none of those leaves, from left to right |
| `answer` | `prefix`, and a `number`: 0 for the reporter's own log, 1 for the logs that it holds, or 2 for only those that it names. After 2 come the `[reporter]` that it witnesses and has told for, and the `[reporter]` whose pages it lacks (up to 256 each). Every four of these count as one more answer |
| `news` | `items`, `[notice]`, `[excerpt]`, three times the [rounds of telling](telling.md#after-a-restart) that the reporter has left (0 to 2), plus 1 if it is behind with the news, or 2 if it is behind with its cell's bound too, plus 9 if there are [answers](telling.md#answering-clears), plus 18 if it is [prompt](telling.md#when-a-reporter-falls-silent) or 36 if it was so a while ago, plus 54 (which earlier versions left out) `number`, then only with 54 how many keys it knows to have a `set-back` or a `went-back`, less those retired for 30 s, `number`, then only with 36 that age in ms less 1 (under 15,999) `number`, and then, only if there are any, `[answer]` |
| `front` | `reporter`, page `number`, previous stamp `time`, stamp − previous stamp `number`, paid until − stamp `number`, quota used until − stamp `number`, first entry `number`, count of entries `number` (plus 10,001 if a `set-back` follows), `hash` of the previous header, root of the body `hash` |
| `set-back` | the last page that is kept `number`, and the first page after those that are passed over `number` |
| `header` | `front`, `hash` of the news |
| `sealed` | `header`, seal `signature` |
| `bulletin` | news as `bytes`, `front`, seal `signature?`. The reader works out the hash of the news |
| `sequel` | `reporter`, page `number`, stamp − previous stamp `number`, paid until − stamp `number`, quota used until − stamp `number`, count of entries `number`, root of the body `hash`, news as `bytes`, seal `signature`. The reader takes the rest of the header from the page before |
| `page` | a `bulletin` with its seal, body as `bytes` |
| `draft` | a `page` with the draft's signature in place of the seal, incarnation `number`, attempt `number` |
| `went-back` | `reporter`, the `time` at which its last seal was ahead of the mesh, `signature`. It counts as a `set-back`, once for each key, but passes over no page |
| `claim` | incarnation `number`, `signature` |
| `fork` | `sealed`, `[header]` (at most 15, and none for a guest), `sealed` |

- Kinds are 0 attack, 1 clear, 2 confirmed attack, 3 confirmed benign. Categories are 0 scan,
  1 bruteforce, 2 ddos, 3 exploit, 4 spam, 5 c2, 6 other. Confidence is 0 to 100.
  "`198.51.100.0/24` attacks, ddos, 0.8" is the entry `00 18 c6 33 64 02 50`.
- Pages and entries are numbered from 1. Page numbers, entry numbers and a header's times are below 2^48.
- Each list of a page has at most 10,000 members. News takes at most 480,000 bytes, and a body at
  most 64 for each entry and 64 more. The body must match its root.
- A body's *root* is that of a Merkle tree as in RFC 6962: a leaf's hash is of the byte 0 and the leaf, a
  branch's of the byte 1 and its two halves, and the left half has the largest power of two of the leaves
  that is not all of them. Each leaf is 8 entries, or what is left of them. One more leaf is the rest of
  the body: the count of entries and the requests. Bytes that cannot be split so are a single leaf.
- An excerpt passes on accusations from another seat's page ([why](../untold-verdicts.md)). Each
  leaf has at least one bit set, and only for accusations. It counts if its leaves give the root, its seal
  holds, its author's key is a seat's and not retired, and it is stamped at most 2 s after the page that
  carries it. One that does not count leaves the rest of that page valid.
- A page has one valid encoding. Its news must be exactly the bytes that a writer gives for the same
  items and notices: items sorted by group, prefix, age and confidence, every width the least that
  will do, and a notice's time as a step whenever that is within 2^30 ms. A body's requests come in the
  order of their entries, each has at least one, and no two share any. No node follows, holds or
  stores any other page.
- Against its author's allowance a page counts as its entries, its items, notices and answers, or its bytes of
  news ÷ 32, whichever is the most. An excerpt is 64 items, one more for each of its entries
  and hashes, and 4 more for each entry that it passes on. No valid item or notice takes 32 bytes.
- Against its author's quota an IPv4 item is one unit. An IPv6 item is two, and so is an answer, and each entry that an excerpt
  passes on. A unit takes a millisecond for each 1,000 seats, and the quota may be used until 150 s after the
  stamp. For a guest both are 16 times that.
- A page *follows* another if its number is one higher, and its previous hash, previous stamp and
  first entry continue from the other. Page 1 follows a hash of zeros, stamp 0 and no entries.
- A seal vouches for the pages that its page follows from, so a bulletin may lack its own if the next
  in the message follows it. It may not if its number is a multiple of 16, its news is over 4 KiB, or
  its reporter is a guest. A node passes on only seals that it has checked.
- A fork holds if both seals are one reporter's, each header from the third on follows the one before
  it, and the first two conflict: they differ at one number, or the second has the
  next number and does not follow the first, or it is later still and its previous stamp is older
  than the first's stamp, or its first entry's number is below the one that comes after the first's.
- A log may be set back once. The first page after those that are passed over has the stamp of the kept page as its previous stamp, and a full allowance. It and all later
  pages carry the same `set-back`, and two pages that differ on it conflict. A page that is passed over keeps its entries, but its news is not followed, and its stamp is not compared with those of pages that carry the `set-back`.
  Nor does news count that [had missed too many set-backs](../bugs/g3-a-lift-from-a-time-that-has-come.md) of other logs.

## Papers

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

What is signed is the `text` `repmesh/1/DOMAIN`, the mesh id, and a subject.

| domain | signer | subject |
|---|---|---|
| `ROSTER` | an enrolment key | `roster` |
| `INVITATION` | the sponsor | `reporter`, `key`, name |
| `CLAIM` | the author | incarnation |
| `WENT_BACK` | the seat | `reporter`, `time` |
| `DRAFT` | the author | `header`, incarnation, attempt |
| `SEAL` | the author | `header` |
| `PROOF` | the node that made [a proof](../../docs/commands.md#proofs) | the `hash` of the file up to its last field |
| `SAMPLE` | any node, which never shows it | the `number` of each other seat. Its private sample is the seats in the order of the hash of this signature and their number. With no subject, its hash with a log's number says whether the node volunteers to keep that log |

## Links and messages

A link is TCP with mutual TLS 1.3, pinned to the two reporters' keys. Its application protocol
(ALPN) is `repmesh/17/` and the mesh id in hexadecimal, so nodes of another version or mesh never get
past the handshake. A frame is a `u32` length of at most 8 MiB, and so many bytes. An empty frame is
a keep-alive, and the acceptor sends one to say that it keeps the link. Any other frame is a tag
`number` and one message. `Message.java` says what each means. The sender's ration is charged for a frame's
size before it is decoded, and without a ration left the frame is dropped. Hold, DraftCopy, Seal, Keep, Fetch, Fetched,
AskInventory, Search, AskStretch, Stretch, Pull, Pulled and Heads can wait: other frames overtake them, and a node that is short of CPU drops them after 2 to 4 s.

| tag | message | fields |
|---|---|---|
| 0 | AskTail | `claim` |
| 1 | Tail | the incarnation that asked `number`, version of the roster `number`, `claim?` (the one before, if the highest is that which asked), `sealed?`, `draft?`, the sender's `lost-at` or 0 `number`, the same for a loss that its notes do not cover, or its `new-key-at` if that is later `number`, and optionally the content of a Held, for the highest draft that it has lost |
| 2 | Hold | `draft` |
| 3 | Held | page `number`, incarnation `number`, attempt `number` |
| 4 | Seal | page `number`, `signature` |
| 5 | Keep | `page` |
| 6 | Kept | page `number` |
| 7 | Lack | page `number` |
| 8 | Fetch | request `u64`, `reporter`, by entry and not by page `flag`, from `number`, limit `number` |
| 9 | Fetched | request `u64`, `[page]`: lowest first, and read only up to 256 pages or the one that passes 256 KiB; then whether the sender has archived the page before any that comes in place of a missing entry `flag`, the page from which its copy is in doubt `number`, or 0, and the page up to which it has checked its copy `number`. By entry, each page takes the log further than the last, and for an entry that is not held the next page that is comes instead |
| 10 | Follow | `[reporter]`, on `flag` |
| 11 | Relay | a list, each a `flag` and then a `sequel` if it is 1, or else a `bulletin` |
| 12 | Pull | `[reporter, page number]`, since `time` |
| 13 | Pulled | `[bulletin]`, positions served `number` |
| 14 | Heads | salt `u64`, `[reporter − the one before (or 0), page number, fingerprint u8]`, page numbers are modulo 128 `flag`, digest of papers `u64`, wants a reply `flag` |
| 15 | Papers | `signed roster?`, `[invitation]`, `[fork]`, `[sealed]` with a page of each log that has a `set-back` (the first such page, if the sender has seen it), and `[went-back]`. Of the last two, empty lists at the end are left out |
| 16 | Probe | nonce `u64` |
| 17 | Echo | nonce `u64`, the machine's own `time`, the mesh's `time` or 0 if it does not know it, the stamp `time` of the last page of its own that it had as it started, or 0, the version `number` of its roster, the `time` at which it last lost its disk, or 0 |
| 18 | AskSummary | request `u64`, subject `number`, digest of papers `u64` |
| 19 | NodeSummary | request `u64`, content as `bytes` |
| 20 | AskRoster | nothing |
| 21 | Search | request `u64`, `reporter`, `prefix`, for an accusation and not a clear `flag`, since `time`, until `time`, the page to go on from or 0 `number` |
| 22 | Found | request `u64`, `page?`, the page to go on from or 0 `number`, no page is missing `flag` |
| 23 | AskChanges | request `u64`, `cursor`, the most rows wanted `number`, then as `bytes` nothing, or up to 32 `decisions` that too few of the sender's peers hold, then its `seats` (0 for any). Once more seats have a `set-back` than can be liars, a digest of those seats is mixed in. A node under others does not answer |
| 24 | AskLastPage | the asker's uptime in ms `number` |
| 25 | LastPage | that uptime `number`, the stamp of the sender's last page or 0 `time`, its rounds of telling left `number`, its answers for held logs that are in no page (up to 256, written as in `news`), whether it is prompt `flag` |
| 26 | DraftCopy | `draft` |
| 27 | AskInventory | request `u64`, `[reporter]`; more than 256 are not answered |
| 28 | Inventory | request `u64`, a list with, for each of those logs of which a page is held: `reporter`, the first page held `number`, the page up to which all are held or archived `number`, the last page held `number`, the `hash` of the header of the page up to which all are held, or zeros, the page up to which it counts as a copy `number`; then the stamp of the first page that the sender holds of its own log `number`, or 0 |
| 29 | Accused | when it was sent `time`, the ms since the one before `number`, a list of prefix fingerprints, 4 bytes each |
| 30 | AskAccused | nothing |
| 31 | AllAccused | when it was sent `time`, a list of up to 500,000 prefix fingerprints, then the age of each in seconds `number` |
| 32 | Changes | request `u64`, the next `cursor`, `decisions` as `bytes` (at most 8,192), how many ms ago the sender was last current `number`, from when it would have learned of any quorum `time`, whether it is [assured](decisions.md#fresh-stale-and-partial) `flag`, up to when it has [missed no quorum](decisions.md#recounts) `time`, whether its recount has yet to end `flag`, whether it has been away and not `fresh` since `flag` |
| 33 | Excerpts | `[excerpt]` (at most 64). Heeded only by a seat that, like most others, has stopped writing |
| 34 | Notices | notices, as in a page's news |
| 35 | AskStretch | request `u64`, `reporter`, the page to go on from or 0 `number`, since `time`, until `time`, the most pages wanted `number` |
| 36 | Stretch | request `u64`, `[page]` in a row. The first that is stamped after the time asked for is the last |
| 37 | AskFirstLog | `reporter` |
| 38 | FirstLog | that `reporter`, and the `reporter` under which its key was seen to write first, or else the same; a `flag` if that is only suspected |
| 39 | AskGuests | salt `u64` |
| 40 | Guests | three lists, of the guests that are noted, suspected, and sure. Each is the first 8 bytes of the hash of that salt, its `reporter` and its key |

A `cursor` is an epoch `u64`, which is new with each run of the node that answers, the serial of a change `number`, and the `prefix?` after which a
reading of several answers goes on. Any other epoch than that node's asks for everything.

`decisions` are a base `time` and a list of rows: `prefix`, then the times of the accusing quorum, of the clearing quorum and of the block's start. Each is a `number`: 0 for
none, 2n + 1 for n ms before the base, and 2n for n ms after it. A row with no time has been withdrawn. If any row is [inherited](decisions.md#when-the-roster-changes), a byte for each row follows the list: 1 if it is, else 0.

A prefix's fingerprint is the low 32 bits of m(m(high + length) + low), where high and low are the halves
of its left-aligned address, and m is as below.

A message holds at most 8,192 pages, bulletins or pulled positions. A head's fingerprint is the low 8 bits
of m(m(salt xor a) xor b), where a and b are the first two `u64` of the header's hash and m is
MurmurHash3's 64-bit finaliser. The digest of papers is only ever compared for equality.

The content of a summary depends on its subject:

| subject | content |
|---|---|
| 0, heads | `[reporter, page number]` |
| 1, credibility | Empty if the node knows nothing yet. Otherwise two ledgers, of verdicts and of confirmations. Each is the first open minute `number`, a count of seats `number`, each seat's `debt` now, and each seat's `debt` a minute on. A `debt` is a `number`, in 1,024ths of an error. Then the charges: a minute `number` and `[number]`, by seat. Then for each ledger, as `bytes`: its first open minute `number`, and for each seat and each of the 11 open minutes, the wrong and the right claims as `number`s. Then whether the charges may lack confirmations `flag`. Then the past, as `bytes`: `steps` of the count of seats, and `[steps]`, by seat, of the 64ths that it was under full weight. `steps` are `[value number, until number]`, at most 16. Then `[number]`, by seat: the most that its weight was under 65,536 in the last 7 s, or 0 if it waits, has forked or is retired. Then one more byte, 1, only if the node does not tally |

## Beside the key

    last-seal/ID                           the last seal of the key with that id
    last-seal/ID.kept                      the pages that it holds as a keeper or a stand-in, and who holds its own so
    last-seal/ID.keys                      its log's idempotency keys
    last-seal/ID.guests                    the `reporter` of each guest that it saw write before the key had another number, or took over; plus `Reporter.LIMIT` if only suspected; twice if sure
    last-seal/ID.held                      the highest draft and claim of each author that it has answered; above 7 seats, the first draft

The first and the last are overwritten in place while they fit in 512 bytes. Otherwise they are replaced by new files. Each is a CRC-32C `u32` of the rest, a length `u32`, so many bytes, and zeros up to a multiple of 512. Anything else counts as no record.
The last seal is a `header` and its seal, or no bytes for a key that has sealed nothing. After the seal may come an entry's `number`, and the first `u64` of each request key from that entry on.
The kept pages are, for each log, its `reporter` and the first and last page `number`s.
Then, for each keeper of its own log: the `number` 2^31 - 1, the keeper, and the first and last page.
The keys are the `number` of the log's next entry, and the first `u64` of each request key that the node then remembered.
The drafts are: whether every answer is noted `flag`, the last loss of the disk that they do not cover `number`, and for each author its `reporter`, the content of a Held, and the incarnation of its claim `number`.

For each enforcer a node also keeps `last-seal/KEYFILE.enforced-NAME`, a second copy of the text file `enforced-NAME` in its data folder.

## The data folder

    lock                                   locked while a node runs
    store-v8-MARK/
      journal/N.journal                    vault pages and named values, as they came
      vault/REPORTER/N.part  N.full        volume N: pages 4096 × (N − 1) + 1 to 4096 × N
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

**Volumes** hold `page`s. `.full` says that none of the 4,096 is missing, so the file need not be read
to find gaps. When a read or the scrub finds otherwise, it is renamed.

| named value | content |
|---|---|
| `claim-REPORTER`, `draft-REPORTER` | the highest `claim` and the last `draft` of that author |
| `archived-REPORTER` | the page up to which that log's witnesses had archived it when this disk lacked it `number` |
| `checked-REPORTER` | the page up to which this disk has that log on more than another's word `number`. If it is missing, what `unchecked-REPORTER` has passed counts |
| `said-archived-REPORTER` | the same, where the witnesses were too few to prove it |
| `once-archived-REPORTER` | the page up to which the witnesses of its time say that they have archived that log `number`. It serves only to count copies |
| `unheard` | the first `u64` of each request key whose verdicts expired before the mesh had their page, until its retry is acknowledged |
| `history-REPORTER` | how many milliseconds of that log's allowance repair has fetched on its witnesses' word alone `number` |
| `restoring-REPORTER` | one byte while the pages that this disk keeps of that log, and has lost, have yet to pass a comparison with every seat's. Then empty |
| `unchecked-REPORTER` | the first page of that log that has yet to be compared with its holders' `number`. Empty once all have been |
| `unsettled` | for each log whose last pages are not settled yet: its reporter `number`, and the page before those `number` |
| `sealing-roster` | of the roster under which this node last sealed: when its newest seat joined `number`, its count of retired keys `number`, and its version `number`, which may be missing. Empty once the disk is known to have lost pages |
| `expects-last-seal` | one byte. A folder that has the node's own claim but not this is from a version that kept no last seal |
| `lost-at` | the mesh time at which the node last started on a disk that was behind its last seal `number`; 2^56 - 1 until it knows the time |
| `new-key-at` | the same for its first start as a seat's new key |
| `idle-at` | at a guest, a recent mesh time at which it had no page under way `number` |
| `retired-ends` | how far the log of each retired key counts: `[reporter, page number]` |
| `papers` | a Papers message, with its tag. It has the first 32,768 invitations, and the forks of the first 1,024 rows and their guests |
| `went-back` | a Papers message with each `went-back`, if there are any |
| `invitations-N`, `forks-N` | the same, from N = 1, for each further 32,768 invitations or 1,024 rows |
| `decisions` | the count of saves so far `number`, all `decisions` as `bytes`, the `time` of the save, and as `bytes` a bit for each key that counted then. Older values lack the last two. Then, unless there are none, as `bytes` a bit for each `set-back` that the node knew when it was last fresh |
| `decisions-changed` | the same, with only the rows that have changed since. It counts if its number is the higher |
| `decisions-support`, `decisions-changed-support` | the count and the `time` of that save, and for each of its rows up to 4 steps of [what the tally saw](decisions.md#when-the-roster-changes): how many `number`, and for each a quorum's time (the first a `time`, then the ms before the last) and the seats to spare `number`. It may be missing, and is ignored if it is of another save |
| `counted` | the `time` up to which this node has missed no quorum, or 0, the most seats that have counted since `number`, how many count now `number`, and the `time` at which that was last seen to fall. If it is missing, the stamp of the node's last page stands for it |
| `awaited` | empty, or the first and the last `time` of a span that is to be [counted again](decisions.md#recounts), the most seats that counted in it `number`, whether that is due `flag`, whether a lift is withheld `flag`, and the seats that were absent `[reporter]` |
| `trust` | knows anything `flag`, forked seats `[reporter]`, two ledgers. Each is the first open minute `number` and `[reporter, debt, 22 numbers]`: the wrong and right claims of each open minute. Then the charges and the past, as in a summary, the last count of seats `number`, and `[number]`, by seat: how far its last weight was under 65,536, and as `bytes` a bit for each seat that counted (not in an older file). Last, the minute up to which it has scored `number`. An older file ends before that, or before the past |
