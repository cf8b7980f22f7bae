# any-user-reads-the-policy: the files beside the key were open to all

**Found by** a model that wrote none of the code, running a pilot.

**How it showed.** Any local user read the fleet's allows and their notes in `last-seal/ID.policy`, with no token, and despite the unit's umask.

**Cause.** `SideFile` forced mode 0644 on all that it wrote, since a new key's file must be readable by the node's user. The package made the folder 0755.

**Fix.** Only that empty file is 0644. A node writes 0640, and replaces an open file at its start. The package makes the folder 0750, on an upgrade too. Of the other modes that the code sets, only the list of blocks is open to all, for the programs that read it.

**Cost.** A backup job needs the group `repmesh`, or root.

**Test.** `ShadowFileTest.otherUsersCanReadANewKeysTailButNothingThatANodeSaves`.
