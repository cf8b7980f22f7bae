# refused-post-blocks: a post that got 422 made a local block

**Found by** a model that wrote none of the code, testing the API under stress.

**How it showed.** Two pipelined posts shared a key. The second got 422, and its prefix was `local` all the same.

**Cause.** A post counts locally unless it is refused at once. A key was compared only with signed requests, so the refusal came later.

**Fix.** A key is compared with the queued requests too.

**Test.** `LogAnswersTest.aPostThatIsRefusedForItsKeyBlocksNothing`.

**Cost.** The second post gets 422 even if the first later times out unsigned.
