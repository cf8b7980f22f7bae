package repmesh.core.gossip;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.SetBack;
import repmesh.core.log.WentBack;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Profile;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Verifier;
import repmesh.core.wire.Message.Papers;
import repmesh.core.wire.Wire;

/**
 * The papers that prove themselves and that every node must hold: the roster, the invitations of
 * guests, proofs of forks, a page of each log that has a {@link SetBack}, and each {@link
 * WentBack}.
 */
public final class Registry {
  /** What the papers are saved as. */
  public static final String NAME = "papers";

  /** Hears what is new. */
  public interface Listener {
    void directoryChanged();

    void forked(Reporter reporter);

    /** The first that is heard of a log's set-back, before any page after it is followed. */
    default void passedOver(Header page) {}

    /** The page that sets a seat's log back, and so tells when that was. */
    default void setBack(Header page) {}

    default void wentBack(WentBack word) {}

    /** These papers were new here, so they may be new to others. */
    void spread(Papers papers);
  }

  private record TwinFork(Invitation twin, ForkProof proof) {}

  private final Self self;
  private final Listener listener;
  private final PapersSender sender;
  private final Map<Integer, ForkProof> forks = new TreeMap<>();

  /**
   * Forks under a key that is not the one known here, since a lying sponsor gave one place to two
   * keys. They say nothing against the guest that this node knows. They are held all the same, or
   * its papers and those of the nodes that know the other key would differ for good.
   */
  private final Map<Integer, TwinFork> twinForks = new TreeMap<>();

  private final Map<Integer, SealedHeader> setBacks = new TreeMap<>();
  private final Map<Integer, WentBack> wentBack = new TreeMap<>();
  private SignedRoster roster;
  private long digest;
  private boolean unsaved = true;

  /** {@code papers} are from {@link #atStart}. */
  public Registry(Self self, Papers papers, Listener listener) {
    this.self = self;
    this.listener = listener;
    this.sender = new PapersSender(self);
    this.roster = Objects.requireNonNull(papers.roster());
    Map<Integer, Invitation> twins = twinsAmong(papers.invitations());
    for (ForkProof proof : papers.forks()) {
      Invitation twin = twins.get(proof.reporter());
      if (twin == null || proof.holds(self.directory(), self.verifier())) {
        forks.put(proof.reporter(), proof);
      } else {
        twinForks.put(proof.reporter(), new TwinFork(twin, proof));
      }
    }
    papers.setBacks().forEach(this::hold);
    SavedPapers.loadWentBack(self.disk()).forEach(this::keep);
    this.digest = workOutDigest();
  }

  /** The papers on the disk, brought up to date with those that the operator gave. */
  public static Papers atStart(
      byte @Nullable [] bytes,
      Verifier verifier,
      SignedRoster given,
      @Nullable Invitation invitation) {
    given.check(verifier);
    Papers saved =
        bytes == null ? new Papers(given, List.of(), List.of()) : (Papers) Wire.decode(bytes);
    SignedRoster roster = Objects.requireNonNull(saved.roster());
    if (!roster.roster().charter().equals(given.roster().charter())) {
      throw new RefusedException(
          "the data folder belongs to another mesh than the roster file does");
    }
    if (given.roster().version() > roster.roster().version()) {
      given.roster().checkSucceeds(roster.roster());
      roster = given;
    }
    var invitations = new ArrayList<>(saved.invitations());
    if (invitation != null) {
      invitation.check(roster.roster(), verifier);
      invitations.addFirst(invitation);
    }
    return new Papers(roster, invitations, saved.forks(), saved.setBacks());
  }

  /** {@code papers} are from {@link #atStart}. */
  public static Directory directoryOf(Papers papers, Profile profile, long nowMillis) {
    return new Directory(Objects.requireNonNull(papers.roster()).roster().at(nowMillis), profile)
        .with(papers.invitations());
  }

  public SignedRoster roster() {
    return roster;
  }

  public List<Integer> forked() {
    return List.copyOf(forks.keySet());
  }

  /** The pages that {@link Listener#setBack} has heard of, or would have before a restart. */
  public List<Header> setBacks() {
    return setBacks.values().stream()
        .map(SealedHeader::header)
        .filter(Registry::tellsWhen)
        .toList();
  }

  /** The same for {@link Listener#wentBack}. */
  public List<WentBack> wentBack() {
    return List.copyOf(wentBack.values());
  }

  /**
   * This node's last seal is ahead. It says so unless its key has done that, or set its log back.
   */
  public void sayThatTheTimeWentBack() {
    int own = self.number();
    if (!Reporter.isGuest(own) && !wentBack.containsKey(own) && !setBacks.containsKey(own)) {
      self.warn(
          "this node's last seal is ahead of the mesh's time, and it lacks those pages; it takes no verdicts until a seat that has them is back");
      noteWentBack(
          WentBack.sign(own, self.nowMillis(), self.roster().meshId(), self.signer()), own);
    }
  }

  /** The same at two nodes when neither has anything to learn from the other. */
  public long digest() {
    return digest;
  }

  /** Throws {@link RefusedException} unless the roster may replace the one in force. */
  public void enrol(SignedRoster next) {
    next.roster().checkSucceeds(roster.roster());
    next.check(self.verifier());
    roster = next;
    tellThoseWhoLeave(next);
    goBy(next.roster().at(self.nowMillis()));
    changed(new Papers(next, List.of(), List.of()));
  }

  /** Lets waiting seats count once their time has come. */
  public void tick() {
    Roster inForce = self.roster().at(self.nowMillis());
    if (!inForce.equals(self.roster())) {
      goBy(inForce);
    }
  }

  /** Throws {@link RefusedException} if this node may not sponsor the guest. */
  public Invitation invite(Key guest, String name) {
    Invitation invitation = self.directory().invite(self.signer(), guest, name);
    admit(List.of(invitation));
    return invitation;
  }

  public void take(int peer, Papers papers) {
    try {
      SignedRoster offered = papers.roster();

      if (offered != null && offered.roster().version() > roster.roster().version()) {
        enrol(offered);
      }
      admit(unknownAmong(papers.invitations()));
      Map<Integer, Invitation> twins = twinsAmong(papers.invitations());
      for (ForkProof proof : papers.forks()) {
        accuse(proof, peer);
        Invitation twin = twins.get(proof.reporter());
        if (twin != null) {
          accuseTwin(twin, proof, peer);
        }
      }
      papers.setBacks().forEach(page -> noteSetBack(page, peer));
      papers.wentBack().forEach(word -> noteWentBack(word, peer));
    } catch (RefusedException _) {
      self.caughtForging(peer);
    }
  }

  public void sendAll(int peer) {
    if (self.mayServe(peer)) {
      sender.sendNext(peer, parts());
    }
  }

  /** The peer has all that this node has. */
  void agreesWith(int peer) {
    sender.startOver(peer);
  }

  public void sendRoster(int peer) {
    if (self.mayServe(peer)) {
      self.rations().charge(peer, 200L * roster.roster().rows().size());
      self.send(peer, new Papers(roster, List.of(), List.of()));
    }
  }

  public void save() {
    if (unsaved) {
      unsaved = false;
      var proofs = new ArrayList<>(forks.values());
      twinForks.values().forEach(fork -> proofs.add(fork.proof()));
      SavedPapers.save(
          self.disk(),
          roster,
          List.copyOf(self.directory().invitations()),
          twinForks.values().stream().map(TwinFork::twin).toList(),
          proofs,
          List.copyOf(setBacks.values()));
      SavedPapers.saveWentBack(self.disk(), wentBack());
      self.disk().syncSoon(() -> {});
    }
  }

  boolean hasForked(int reporter) {
    return !forks.isEmpty() && forks.containsKey(reporter);
  }

  /** Returns false if the proof was checked, and does not hold. */
  boolean accuse(ForkProof proof, int from) {
    Reporter reporter = self.directory().find(proof.reporter());
    if (reporter == null
        || hasForked(reporter.number())
        || (from != self.number() && !self.rations().hasAny(from))) {
      return true;
    }
    if (proof.holds(self.directory(), self.verifier())) {
      forks.put(reporter.number(), proof);
      twinForks.remove(reporter.number());
      listener.forked(reporter);
      List<Invitation> itsOwn =
          self.directory().invitations().stream()
              .filter(it -> it.number() == reporter.number())
              .toList();
      changed(new Papers(null, itsOwn, List.of(proof)));
      return true;
    }
    if (from != self.number()) {
      self.caughtForging(from, reporter.number());
    }
    return false;
  }

  /**
   * Takes the set-back that the page shows, if it is new. A second one is a fork. Its first page
   * takes the place of a later one.
   */
  void noteSetBack(SealedHeader page, int from) {
    Header header = page.header();
    if (!header.setBack().exists()) {
      return;
    }
    SealedHeader known = setBacks.get(header.reporter());
    boolean isKnown = known != null && known.header().setBack().equals(header.setBack());
    if ((known != null && isKnown && (known.header().setsBack() || !tellsWhen(header)))
        || self.directory().find(header.reporter()) == null
        || (from != self.number() && !self.rations().hasAny(from))) {
      return;
    }
    if (known != null && !isKnown) {
      accuse(
          known.header().number() <= header.number()
              ? new ForkProof(known, page)
              : new ForkProof(page, known),
          from);
    } else if (self.isGenuine(page, from)) {
      hold(page);
      if (!isKnown) {
        listener.passedOver(header);
      }
      if (tellsWhen(header)) {
        listener.setBack(header);
      }
      changed(new Papers(null, List.of(), List.of(), List.of(page)));
    }
  }

  private static boolean tellsWhen(Header page) {
    return page.setsBack() && !Reporter.isGuest(page.reporter());
  }

  private void hold(SealedHeader setBack) {
    setBacks.put(setBack.header().reporter(), setBack);
    self.know(setBack.header().reporter(), setBack.header().setBack());
  }

  /** One whose key is not in this roster yet is left for later. */
  private void noteWentBack(WentBack word, int from) {
    Reporter author = self.directory().find(word.reporter());
    if (author == null
        || author.isGuest()
        || wentBack.containsKey(word.reporter())
        || (from != self.number() && !self.rations().hasAny(from))) {
      return;
    }
    if (word.isSignedBy(author.key(), self.roster().meshId(), self.verifier())) {
      keep(word);
      listener.wentBack(word);
      changed(new Papers(word));
    } else {
      self.caughtForging(from);
    }
  }

  private void keep(WentBack word) {
    wentBack.put(word.reporter(), word);
    self.knowThatTheTimeWentBackFor(word.reporter());
  }

  private void accuseTwin(Invitation twin, ForkProof proof, int from) {
    if (hasForked(twin.number())
        || twinForks.containsKey(twin.number())
        || !self.rations().hasAny(from)) {
      return;
    }
    self.rations().charge(from, 3 * Rations.SIGNATURE_BYTES);
    twin.check(self.roster(), self.verifier());
    if (proof.holds(twin.key(), self.roster().meshId(), self.verifier())) {
      twinForks.put(twin.number(), new TwinFork(twin, proof));
      changed(new Papers(null, List.of(twin), List.of(proof)));
    }
  }

  /** For each place, the last of these that gives it to another key than is known here. */
  private Map<Integer, Invitation> twinsAmong(List<Invitation> invitations) {
    var twins = new TreeMap<Integer, Invitation>();
    for (Invitation invitation : invitations) {
      Reporter known = self.directory().find(invitation.number());
      if (known != null && !known.key().equals(invitation.key())) {
        twins.put(invitation.number(), invitation);
      }
    }
    return twins;
  }

  /** One whose sponsor is not in this roster yet is left for later. */
  private List<Invitation> unknownAmong(List<Invitation> invitations) {
    var unknown = new LinkedHashMap<Integer, Invitation>();
    for (Invitation invitation : invitations) {
      if (self.directory().find(invitation.number()) == null
          && invitation.sponsor() < self.roster().rows().size()
          && unknown.putIfAbsent(invitation.number(), invitation) == null) {
        invitation.check(self.roster(), self.verifier());
      }
    }
    return List.copyOf(unknown.values());
  }

  /** Or, if they were a majority, they would go on acknowledging as a mesh of their own. */
  private void tellThoseWhoLeave(SignedRoster next) {
    var papers = new Papers(next, List.of(), List.of());
    for (Reporter seat : self.roster().listed()) {
      int peer = seat.number();
      if (next.roster().rows().get(peer).retired()
          && peer != self.number()
          && self.isLinked(peer)) {
        self.send(peer, papers);
      }
    }
  }

  private void goBy(Roster inForce) {
    self.know(self.directory().with(inForce));
    listener.directoryChanged();
  }

  private void admit(List<Invitation> invitations) {
    if (!invitations.isEmpty()) {
      self.know(self.directory().with(invitations));
      listener.directoryChanged();
      changed(new Papers(null, invitations, List.of()));
    }
  }

  private void changed(Papers news) {
    digest = workOutDigest();
    unsaved = true;
    listener.spread(news);
  }

  /**
   * In the least parts that a peer can take by themselves. Twins come last, so a node that knows
   * neither key takes the one that is known here.
   */
  private List<Papers> parts() {
    var parts = new ArrayList<>(List.of(new Papers(roster, List.of(), List.of())));
    self.directory()
        .invitations()
        .forEach(it -> parts.add(new Papers(null, List.of(it), List.of())));
    forks.values().forEach(proof -> parts.add(new Papers(null, List.of(), List.of(proof))));
    for (TwinFork fork : twinForks.values()) {
      parts.add(new Papers(null, List.of(fork.twin()), List.of(fork.proof())));
    }
    setBacks
        .values()
        .forEach(page -> parts.add(new Papers(null, List.of(), List.of(), List.of(page))));
    wentBack.values().forEach(word -> parts.add(new Papers(word)));
    return parts;
  }

  /** Of numbers only: a liar can sign two invitations for one place, or fork in many ways. */
  private long workOutDigest() {
    var forked = new TreeSet<>(forks.keySet());
    forked.addAll(twinForks.keySet());
    return Hash.of(
            ByteWriter.encode(out -> {
              out.number(roster.roster().version());
              out.list(
                  self.directory().invitations().stream().map(Invitation::number).sorted().toList(),
                  (number, w) -> w.number(number));
              out.list(forked, (reporter, w) -> w.number(reporter));
              // A guest's place can have two keys, and then no paper of its would suit all nodes.
              setBacks.keySet().stream().filter(log -> !Reporter.isGuest(log)).forEach(out::number);
              setBacks().forEach(page -> out.number(Reporter.FIRST_GUEST + page.reporter()));
              wentBack.keySet().forEach(key -> out.number(2L * Reporter.FIRST_GUEST + key));
            }))
        .a();
  }
}
