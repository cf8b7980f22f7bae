package repmesh.lab.sim.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Entry;
import repmesh.core.replication.Outcome.Acknowledged;
import repmesh.lab.sim.world.SimulatedMachine;

/** Entries posted together. The first is unlike any other, so a log shows where a request went. */
public final class ClientRequest {
  private final SimulatedMachine machine;
  private final List<Entry> entries;
  private final @Nullable String key;
  private final long postedMillis;
  private int unrefusedTries;
  private @Nullable Acknowledged acknowledgement;
  private long acknowledgedMillis = Long.MAX_VALUE;

  ClientRequest(
      SimulatedMachine machine, List<Entry> entries, @Nullable String key, long postedMillis) {
    this.machine = machine;
    this.entries = List.copyOf(entries);
    this.key = key;
    this.postedMillis = postedMillis;
  }

  public SimulatedMachine machine() {
    return machine;
  }

  public List<Entry> entries() {
    return entries;
  }

  public long postedMillis() {
    return postedMillis;
  }

  /** The first one, if there was any. */
  public @Nullable Acknowledged acknowledgement() {
    return acknowledgement;
  }

  /** In the far future until it is acknowledged. */
  public long acknowledgedMillis() {
    return acknowledgedMillis;
  }

  /** Whether its client has been told, of every try so far, that it logs nothing. */
  public boolean wasRefused() {
    return unrefusedTries == 0;
  }

  public boolean confirms() {
    return !entries.getFirst().kind().isVerdict();
  }

  @Override
  public String toString() {
    return "request " + entries.getFirst().prefix() + " at " + machine;
  }

  @Nullable String key() {
    return key;
  }

  void tried() {
    unrefusedTries++;
  }

  /** "Nothing was logged" speaks for the earlier tries too. */
  void refused() {
    unrefusedTries = 0;
  }

  void refusedOneTry() {
    unrefusedTries = Math.max(0, unrefusedTries - 1);
  }

  void acknowledged(Acknowledged answer, long nowMillis) {
    if (acknowledgement == null) {
      acknowledgement = answer;
      acknowledgedMillis = nowMillis;
    }
  }
}
