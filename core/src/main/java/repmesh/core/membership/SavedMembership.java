package repmesh.core.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Verifier;

/**
 * The newest roster, the invitations and the proofs of forks, as the data folder keeps them. None
 * is ever dropped. Each row of the roster has room for 17, and only an operator adds rows.
 */
public final class SavedMembership {
  private static final String ROSTER = "roster";
  private static final String RECORDS = "members-";
  private static final String FORKS = "forks";
  private static final String UNSETTLED = "unsettled-places";

  /** Records stay in the order in which they came, so only the last value is written again. */
  private static final int RECORDS_PER_VALUE = 256;

  private final List<MemberRecord> records = new ArrayList<>();
  private final SortedMap<Integer, MemberRecord> byId = new TreeMap<>();
  private final Set<Integer> unsettled = new TreeSet<>();
  private final List<Roster> passedOver = new ArrayList<>();
  private final boolean isUpgraded;
  private final boolean wasBlank;
  private SignedRoster roster;
  private Directory directory;
  private @Nullable SignedRoster savedRoster;
  private int savedRecords;
  private int savedBesideKey;
  private int savedUnsettled;

  /** Throws {@code RefusedException} if the roster or the invitation is not properly signed. */
  public static SavedMembership load(
      Machine machine, SignedRoster given, @Nullable Invitation invitation) {
    var saved =
        new SavedMembership(
            machine.disk()::load,
            machine.keyFolder().rosterInForce().load(),
            machine.verifier(),
            given,
            invitation);
    saved.settle(invitationsIn(saved.addSaved(machine.keyFolder().history().load(FORKS))));
    var _ = saved.addSaved(machine.keyFolder().history().load(UNSETTLED));
    saved.saveBesideKey(machine.keyFolder().history(), machine.signer().key());
    return saved;
  }

  /** Whether no node has run on the data folder with those values. */
  public static boolean isBlank(Values values) {
    return values.load(ROSTER) == null;
  }

  /** As {@link #load}, from the values of a data folder, and the record of the roster in force. */
  public SavedMembership(
      Values values,
      byte @Nullable [] inForce,
      Verifier verifier,
      SignedRoster given,
      @Nullable Invitation invitation) {
    given.check(verifier);
    SavedTerm term = SavedTerm.load(Terms.savedIn(inForce, values), given);
    TermProof proof = term == null ? null : term.proof();
    SignedRoster proven = proof == null ? null : proof.signed();
    byte[] bytes = values.load(ROSTER);
    isUpgraded = values.load("legacy-papers") != null;
    SignedRoster saved = bytes == null ? null : SignedRoster.read(new ByteReader(bytes));
    wasBlank = saved == null;
    roster = orProven(given, proven);
    if (saved != null) {
      RefusedException.unless(
          saved.roster().meshId().equals(given.roster().meshId()),
          "the data folder belongs to another mesh than the roster file does");
      savedRoster = saved;
      roster = newer(orProven(saved, proven), roster);
    }
    directory =
        new Directory(roster.roster())
            .under(proof == null ? roster.roster() : proof.roster(), List.of());
    var known = new ArrayList<MemberRecord>();
    for (int i = 0; (bytes = values.load(RECORDS + i)) != null; i++) {
      known.addAll(new ByteReader(bytes).list(RECORDS_PER_VALUE, MemberRecord::read));
    }
    // Damage can leave records without the roster that they need.
    savedRecords = known.removeIf(record -> !isOfAKnownRow(record)) ? 0 : known.size();
    if (invitation != null) {
      invitation.check(roster.roster(), verifier);
      directory = directory.with(List.of(invitation));
      var own = new MemberRecord(invitation, null);
      if (known.stream().noneMatch(record -> record.id() == own.id())) {
        known.add(own);
      }
    }
    add(known);
  }

  /** The named values of a data folder. */
  public interface Values {
    byte @Nullable [] load(String name);
  }

  public Directory directory() {
    return directory;
  }

  SignedRoster roster() {
    return roster;
  }

  /** One for each id, in the order in which they came, which decides between two for one key. */
  Stream<MemberRecord> records() {
    return records.stream().filter(record -> record.equals(byId.get(record.id())));
  }

  /** The rosters that the start found, and that would have undone the one in force. */
  List<Roster> passedOver() {
    return passedOver;
  }

  /** Whether the start found a data folder that had never been used. */
  boolean wasBlank() {
    return wasBlank;
  }

  boolean isUpgraded() {
    return isUpgraded;
  }

  List<Integer> ids() {
    return List.copyOf(byId.keySet());
  }

  /**
   * A fork under another key than is known here says nothing against this node's guest. It is held
   * all the same, or the nodes that know the one key and the other would differ for good.
   */
  boolean accuses(MemberRecord record) {
    Reporter known = directory.find(record.number());
    Invitation invitation = record.invitation();
    return record.fork() != null
        && known != null
        && (invitation == null || invitation.key().equals(known.key()));
  }

  /** One whose row is not in this roster yet is left for later. */
  boolean lacks(MemberRecord record) {
    MemberRecord held = byId.get(record.id());
    return isOfAKnownRow(record) && (held == null || (accuses(record) && !accuses(held)));
  }

  /** Records that have been checked. */
  void add(List<MemberRecord> more) {
    records.addAll(more);
    more.forEach(record -> byId.put(record.id(), record));
    List<Invitation> guests = invitationsIn(more);
    if (!guests.isEmpty()) {
      guests.stream()
          .map(Invitation::number)
          .filter(place -> directory.invitation(place) == null)
          .forEach(unsettled::add);
      directory = directory.with(guests);
    }
  }

  /** Those whose guest is only the first that this node has heard of. */
  Set<Integer> unsettledPlaces() {
    return Collections.unmodifiableSet(unsettled);
  }

  /** Invitations that have been checked take their places for good. */
  void settle(List<Invitation> invitations) {
    for (Invitation invitation : invitations) {
      int place = invitation.number();
      if (unsettled.remove(place) && !directory.get(place).key().equals(invitation.key())) {
        var record = new MemberRecord(invitation, null);
        // The first record of a place gives it away, and a fork's can.
        int first = records.stream().map(MemberRecord::number).toList().indexOf(place);
        records.removeIf(it -> it.id() == record.id());
        records.add(first, record);
        byId.put(record.id(), record);
        savedRecords = Math.min(savedRecords, first);
        directory = directory.settling(invitation);
      }
    }
  }

  /** {@code serving} is that roster, with the seats that serve the mesh now. */
  void list(SignedRoster next, Roster serving, Roster inForce, List<Roster> sealed) {
    roster = next;
    if (records.removeIf(record -> !isOfAKnownRow(record))) {
      byId.values().removeIf(record -> !isOfAKnownRow(record));
      savedRecords = 0;
    }
    directory = directory.with(serving).under(inForce, sealed);
  }

  /** Tells whether there was anything to save. */
  boolean save(Disk disk) {
    boolean hasNewRoster = !roster.equals(savedRoster);
    boolean hasNewRecords = savedRecords < records.size();
    if (hasNewRoster) {
      disk.save(ROSTER, ByteWriter.encode(roster::write));
      savedRoster = roster;
    }
    while (savedRecords < records.size()) {
      int value = savedRecords / RECORDS_PER_VALUE;
      savedRecords = Math.min(records.size(), (value + 1) * RECORDS_PER_VALUE);
      List<MemberRecord> part = records.subList(value * RECORDS_PER_VALUE, savedRecords);
      disk.save(RECORDS + value, ByteWriter.encode(out -> out.list(part, MemberRecord::write)));
    }
    return hasNewRoster || hasNewRecords;
  }

  /**
   * A seat's vote rests on the seats' forks, and its receipts on who has each guest's place. So
   * those proofs and the invitations are kept beside the key too.
   */
  void saveBesideKey(Disk besideKey, Key self) {
    unsettled.removeIf(place -> directory.get(directory.get(place).sponsor()).key().equals(self));
    List<MemberRecord> proofs =
        Stream.concat(
                records().filter(record -> record.invitation() == null),
                directory.invitations().stream()
                    .filter(it -> !unsettled.contains(it.number()))
                    .map(it -> new MemberRecord(it, null)))
            .toList();
    if (proofs.size() != savedBesideKey || unsettled.size() != savedUnsettled) {
      savedUnsettled = unsettled.size();
      savedBesideKey = proofs.size();
      besideKey.save(FORKS, ByteWriter.encode(out -> out.list(proofs, MemberRecord::write)));
      besideKey.save(
          UNSETTLED,
          ByteWriter.encode(out ->
              out.list(
                  unsettled,
                  (place, to) -> new MemberRecord(directory.invitation(place), null).write(to))));
      besideKey.sync(() -> {});
    }
  }

  private List<MemberRecord> addSaved(byte @Nullable [] value) {
    List<MemberRecord> found =
        value == null
            ? List.of()
            : new ByteReader(value).list(Integer.MAX_VALUE, MemberRecord::read);
    add(found.stream().filter(this::lacks).toList());
    return found;
  }

  private static List<Invitation> invitationsIn(List<MemberRecord> records) {
    return records.stream().flatMap(record -> Stream.ofNullable(record.invitation())).toList();
  }

  private boolean isOfAKnownRow(MemberRecord record) {
    Invitation invitation = record.invitation();
    return (invitation == null ? record.number() : invitation.sponsor())
        < roster.roster().rows().size();
  }

  private SignedRoster orProven(SignedRoster found, @Nullable SignedRoster proven) {
    if (proven == null || Lineage.includes(found.roster(), proven.roster())) {
      return found;
    }
    if (found.roster().version() >= proven.roster().version()) {
      passedOver.add(found.roster());
    }
    return proven;
  }

  private static SignedRoster newer(SignedRoster held, SignedRoster other) {
    if (other.roster().version() <= held.roster().version()) {
      return held;
    }
    other.roster().checkSucceeds(held.roster());
    return other;
  }
}
