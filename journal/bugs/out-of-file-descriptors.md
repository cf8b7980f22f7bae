# Clients could use up a node's file descriptors

Who found it was not recorded.

**How it showed.** With a limit of 512 open files, idle connections to the API with no token took them all. A probe then got no answer, and the node could
open no link and no file. The packaged unit allows 65,536, which was enough.

**Cause.** The API took 8,192 connections whatever the process could afford.

**Fix.** It takes at most a quarter of the limit on open files. Strangers and read tokens each get an eighth of that.

**Test.** `FewDescriptorsIT`.

**Cost.** Fewer connections where the limit is under 32,768.

**Left.** A node that is out of descriptors for another reason goes on with the links that it has, and recovers by itself. Meanwhile a volume that it cannot open
is [a failure of the disk](e5-a-volume-that-cannot-be-opened.md).
