# A captured sponsor took its guest's log away

**Found by** a model that wrote none of the code, testing disks.

**How it showed.** The sponsor's key gave the guest's place to a second key. A node with a new disk heard that first, and answered 404 for 50 acknowledged entries. Once every disk had been replaced, no honest seat had them.

**Cause.** A place stayed with the first invitation that a node saw, and only the data folder remembered which that was. So a node that had forgotten took one liar's word.

**Fix.** Nodes settle each place with the seats, change to what those bear out, and keep that beside the key.

| option | why not |
|---|---|
| Only keep invitations beside the key | New seats, new machines and nodes that were away stay open to it |
| Take the key that has signed the final pages | The thief can sign the same pages |
| A digest of all invitations in heartbeats | One place that a liar splits evenly makes it useless for all |

**Test.** `GuestPlacesTest`. Four of its five cases fail without the asking.

**Cost.** Two messages, which each node exchanges with up to W seats for each new guest. Until then, a second among 7 seats and about 20 s among 3,000, a misled node answers 404. A place that a liar splits evenly from the start is never settled.
