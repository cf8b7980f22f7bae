# S4: a read token killed the node

**Found by** the outside checks of `237feff`.

**How it showed.** Behind an event stream, 4,000 requests for an unknown path, each with 2,600 tiny headers, held 1.3 GB for each connection.

**Cause.** A refused request was charged to no budget and kept its parsed head. Headers were charged by their text, a hundredth of their cost.

**Fix.** `RequestDecoder` parses nothing behind an unanswered request, unless that is a post which the budget has paid for, with a token
that may report. The rest waits as bytes, and the socket is left unread. A request pays for its place until its answer is
sent, and lets go of its head once it has an answer. Headers are counted as they are parsed, up to 100, and each header and
query value is charged 192 bytes more than its text.

**Tests.** `ReadTokenTest`: `requestsBehindAnUnansweredGetAreLeftUnread`, `refusedPostsQueueUpOnlyWithinTheBudget`, `aRequestHasAtMostAHundredHeaders`.

**Cost.** A post that is pipelined behind a GET now runs after that GET's answer. Pipelined posts still run together.

**Left.** Outside the budget, each connection holds one head that is being parsed and one read.
