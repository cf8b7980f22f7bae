# Refused confirmations

*Status: deleted design. Subject: logs.*

## The problem

A confirmation was posted just after a cut, drafted, and answered "not durable". Its retry, 30 s on, was refused with "Nothing
was logged". The node restarted, recovered the draft, and sealed it while still syncing. Real processes showed it. The simulator
excused any draft from before a restart, and held a refusal only against its own try.

## Options

| option | why, or why not |
|---|---|
| Drop a recovered draft that confirms | An earlier life may have sealed it, so that forks the log |
| Forget the draft on turning stale | It is still on the disk, and the next recovery finds it |
| Only change the answer to "unknown" | True, but the confirmation still appears after the node refused it |
| **Replace the draft on turning stale** | The empty page outranks it in any recovery that hears from this disk. The model already allowed a withdrawal at any step |
| **Seal a recovered confirmation only when fresh** | Now possible, since [turning fresh needs no writing](silent-seats.md). The node's verdicts wait behind it, [unless it cannot have been sealed](bugs/n5-a-recovered-confirmation.md) |

A peer may hold the withdrawn draft while this disk is lost, so a draft is dead only once another page is sealed in its place.
Until then the refusal of a retry says that the outcome is unknown. So does any refusal with a key from a start until the node has
sealed a page of its own making, since it cannot know what its last life drafted.

A 429 had the same fault: a retry could be over the allowance because its own first try was waiting. That is now a 503.

## What is left

A confirmation that was sealed while the node was fresh, or drafted just before a crash, still appears after its retry got a
503. That answer says "unknown", and never "Nothing was logged".
