# No chore at all nodes at once

*Status: stands. Subject: speed.*

Nodes that get the same verdicts did the same chores in the same seconds. Each now has offsets of its own.
