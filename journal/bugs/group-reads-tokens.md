# The group `repmesh` could read the full token

Who found it was not recorded.

**How it showed.** From reading. The unit opens the data folder to that group, for a program that reads the list of blocks. The config
belonged to the same group, so that program could also switch off blocking, or vouch for a disk.

**Cause.** The group was how the node's own user got to read the config.

**Fix.** The config belongs to the user `repmesh`, with mode 600, like the key. The unit still keeps the node from writing it. An upgrade closes an
existing config, and says to replace the tokens if the group has members. A node warns at its start if a group can read its config.

**Test.** `InstallScriptTest`.

**Cost.** Members of the group can no longer run commands without a token of their own.

**Left.** Tokens that have already been read stay good until the operator replaces them.
