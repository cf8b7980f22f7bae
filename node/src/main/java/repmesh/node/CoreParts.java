package repmesh.node;

import java.util.function.Function;
import repmesh.core.host.Clock;
import repmesh.core.host.SideRecord;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Verifier;
import repmesh.node.config.Config;
import repmesh.node.config.SideStorage;
import repmesh.node.net.CoreThread;
import repmesh.node.net.Network;
import repmesh.node.store.FileDisk;

/** What a core is built from. The node closes each of them, and each record that it opens. */
record CoreParts(
    Config config,
    Credentials own,
    Roster roster,
    CoreThread thread,
    Clock clock,
    Network network,
    FileDisk disk,
    FileDisk historyBesideKey,
    Function<SideStorage, SideRecord> opener,
    Verifier verifier,
    Announcer announcer) {}
