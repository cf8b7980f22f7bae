# Fuzzing

*Status: stands. Subject: testing.*

docs/model.md lists the targets. They are plain classes with no dependency on Jazzer, so the everyday
suite replays findings without it. Their seeds come from the encoders and from a small mesh's real
traffic, so they follow a change of format.

## Bugs

| bug | found by | fixed in |
|---|---|---|
| A name that was not UTF-8 was read with replacement characters, so a message grew when written again, and a long name would not have been readable. Later checks refused such names, so none was passed on | Jazzer, `wire`, in 156,000 inputs | d6c719a |
| A disk record with a right checksum could have a page number past 2^48 | the blind changes of the everyday slice | d6c719a |
| A liar could put an IPv4-mapped IPv6 prefix in its news. The API would show a prefix that it refuses to be asked about | by hand; `page` fails on it, but did not reach it in 10 million inputs | 29e50c5 |

The third is a warning: coverage gives no hint toward twelve particular bytes that no branch of the
decoder looks at.

## The last long run

`scripts/fuzz 420` at d6c719a, on a busy machine. Nothing was found.

| target | inputs | edges |
|---|---|---|
| wire | 10,671,380 | 509 |
| page | 10,651,833 | 230 |
| roster | 3,426,507 | 2,448 |
| config | 2,253,649 | 1,310 |
| request | 1,340,936 | 2,445 |
| snapshot | 632,656 | 1,039 |
| disk | 84,018 | 757 |
| peer | 22,601 | 3,462 |

`peer` starts five nodes for each input, so it is shallow. It also cannot change a page's entries, which
must match their hash; `page` covers those.

## Wrong turns

- `peer` first had an honest node accuse the liar's prefix, and reported the block. Two seats of six are
  a quorum: the target was wrong.
- Instrumenting all of Jackson took over 30 s and was reported as a hang on the empty input. Only its
  parsers are instrumented now.
- A config's listen address is resolved, so a fuzzed one would go to the name server. The fuzzer and
  `node`'s unit tests use a hosts file of their own.
