package repmesh.node.proof;

import static repmesh.core.roster.RefusedException.unless;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import repmesh.core.bytes.MalformedException;
import repmesh.core.decision.state.State;
import repmesh.core.explain.Exhibit;
import repmesh.core.explain.Statement;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Verifier;
import repmesh.node.config.ConfigException;
import repmesh.node.config.RosterFile;
import repmesh.node.config.RosterRules;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Checks a proof against a roster. The maker's signature shows that the file is unaltered, but the
 * maker may be a liar. So each verdict is checked against its own reporter's seal, and the support
 * is added up anew. Credibility is each node's own, so all count in full here.
 */
public final class ProofCheck {
  private final Roster roster;
  private final Directory directory;
  private final Verifier verifier;
  private final long lifeMillis;
  private final long holdMillis;

  /**
   * What a proof shows, whoever made it.
   *
   * @param accusers the seats whose sealed accusations were alive at one moment
   * @param support theirs, at full credibility
   * @param uncounted verdicts with no page, of another time, or from a key that is retired or does
   *     not count yet
   * @param claimsBlock whether its maker says that the mesh blocks the prefix
   */
  public record Shown(
      Prefix prefix,
      Reporter maker,
      int accusers,
      long sites,
      double support,
      int uncounted,
      boolean quorum,
      boolean claimsBlock) {}

  /** An earlier roster that a proof holds, with the seats that counted for its verdicts. */
  public record Former(Roster roster, ProofCheck check) {}

  /** The roster must have been checked. {@code lifeMillis} is how long a verdict counts. */
  public ProofCheck(Roster roster, Verifier verifier, long lifeMillis) {
    this(roster, new Directory(roster), verifier, lifeMillis);
  }

  /** The directory says whose keys these are, and {@code roster} which of them count. */
  private ProofCheck(Roster roster, Directory directory, Verifier verifier, long lifeMillis) {
    this.roster = roster;
    this.directory = directory;
    this.verifier = verifier;
    this.lifeMillis = lifeMillis;
    this.holdMillis = RosterRules.of(roster).holdMillis();
  }

  /** Throws {@link RefusedException} if the proof was altered or holds anything false. */
  public Shown check(ProofFile proof) {
    try {
      ProofFormat format =
          ProofFormat.numbered(proof.content().required("proof").required("format").intValue())
              .orElseThrow(() ->
                  new RefusedException(
                      "its format is unknown: it was altered, or needs a newer repmesh"));
      return tally(proof.content(), format, maker(proof));
    } catch (JacksonException | MalformedException | DateTimeException | ArithmeticException _) {
      throw new RefusedException("a field is missing or malformed, so it was altered");
    }
  }

  /**
   * The earlier roster under which the proof was made, if it holds one. Call after {@link #check}.
   * Throws {@link RefusedException} unless the enrolment keys signed it, and it came before ours.
   */
  public Optional<Former> former(ProofFile proof) {
    JsonNode text = proof.content().at("/proof/former_roster");
    if (!text.isString()) {
      return Optional.empty();
    }
    SignedRoster signed;
    try {
      signed = RosterFile.parse(text.asString());
      signed.check(verifier);
      if (signed.roster().version() != roster.version()) {
        roster.checkSucceeds(signed.roster());
      }
    } catch (ConfigException | RefusedException _) {
      // The reason could quote what a lying maker wrote.
      throw new RefusedException("the roster in it is not a signed, earlier version of yours");
    }
    long lastMillis =
        proof
            .content()
            .path("verdicts")
            .valueStream()
            .filter(it -> it.has("page") && it.path("stance").asString().equals("attack"))
            .mapToLong(it -> Instant.parse(it.required("at").asString()).toEpochMilli())
            .max()
            .orElse(0);
    Roster then =
        (signed.roster().version() == roster.version() ? roster : signed.roster()).at(lastMillis);
    long lifeThenMillis = RosterRules.of(then).lifeMillis();
    return Optional.of(new Former(then, new ProofCheck(then, directory, verifier, lifeThenMillis)));
  }

  private boolean counts(Reporter key) {
    return key.number() < roster.rows().size() && roster.rows().get(key.number()).isSeated();
  }

  private Reporter maker(ProofFile proof) {
    JsonNode head = proof.content().required("proof");

    unless(
        head.required("mesh").asString().equals(roster.meshId().toString()),
        "it is not of the mesh '%s': it was altered, or needs its own mesh's roster"
            .formatted(roster.charter().name()));
    Reporter maker = reporter(head.required("made_by"));
    byte[] message = Domain.PROOF.message(roster.meshId(), proof.hash()::write);
    unless(
        verifier.verify(maker.key(), message, proof.signature()),
        "it was altered after %s signed it".formatted(maker.name()));
    return maker;
  }

  private Shown tally(JsonNode proof, ProofFormat format, Reporter maker) {
    Prefix prefix = Prefix.parse(proof.required("prefix").asString());
    boolean isOfThePast = proof.has("recorded");
    State state =
        isOfThePast && proof.required("state").asString().equals("unknown")
            ? State.NONE
            : oneOf(State.values(), proof.required("state"));
    var accusations = new ArrayList<Exhibit>();
    var accusers = new HashSet<Integer>();
    int uncounted = 0;
    for (JsonNode verdict : proof.required("verdicts")) {
      Reporter reporter = reporter(verdict.required("id"));
      unless(
          verdict.required("name").asString().equals(reporter.name())
              && verdict.required("site").asString().equals(reporter.site()),
          "it gives %s another name or site than the roster does".formatted(reporter.name()));
      // A verdict without its page is shown too, so it may hold no free text.
      oneOf(new Kind[] {Kind.ATTACK, Kind.CLEAR}, verdict.required("stance"));
      if (verdict.hasNonNull("category")) {
        oneOf(Category.values(), verdict.required("category"));
      }
      Statement said = verdict.has("page") ? sealed(verdict, format, reporter, prefix) : null;
      // A retired key may have been stolen, and a thief can give a page any stamp.
      if (said == null || !counts(reporter) || (isOfThePast && !bearsOn(proof, said))) {
        uncounted++;
      } else if (said.attack()) {
        unless(accusers.add(reporter.seat()), "it counts %s twice".formatted(reporter.name()));
        accusations.add(new Exhibit(reporter, 1, said, true, null));
      }
    }
    Prefix asked = Prefix.parse(proof.required("asked").asString());
    unless(
        prefix.contains(asked),
        "it says that %s holds %s, which is false".formatted(prefix, asked));
    List<Exhibit> together =
        Exhibit.aliveTogether(accusations, lifeMillis + format.roundingMillis());
    double support = Exhibit.support(together, true, roster.seatCount());
    double threshold =
        Math.max(
            Math.max(Rules.DEFAULT.threshold(), RosterRules.of(roster).threshold()),
            (proof.path("evidence").has("threshold") ? proof.required("evidence") : proof)
                .required("threshold")
                .doubleValue());
    return new Shown(
        prefix,
        maker,
        together.size(),
        together.stream().map(exhibit -> exhibit.reporter().site()).distinct().count(),
        support,
        uncounted,
        new Rules(threshold, lifeMillis, 0).isQuorum(support),
        !proof.required("until").isNull() || state == State.BLOCK);
  }

  /** Otherwise a true quorum of one day would prove a block on any other. */
  private boolean bearsOn(JsonNode proof, Statement said) {
    long ageMillis =
        Instant.parse(proof.required("at").asString()).toEpochMilli() - said.stampMillis();
    return ageMillis >= -Timing.SPREAD_MILLIS && ageMillis < lifeMillis + holdMillis;
  }

  private static <E extends Enum<E>> E oneOf(E[] known, JsonNode word) {
    return Arrays.stream(known)
        .filter(each -> each.name().toLowerCase(Locale.ROOT).equals(word.asString()))
        .findFirst()
        .orElseThrow(() -> new RefusedException("its maker wrote a word that repmesh never does"));
  }

  /** The statement of the verdict's page that the verdict's other fields describe. */
  private Statement sealed(JsonNode verdict, ProofFormat format, Reporter reporter, Prefix prefix) {
    return format
        .open(
            verdict.required("page").binaryValue(), reporter.number(), prefix, directory, verifier)
        .orElseThrow(() ->
            new RefusedException(
                "the page given for %s is forged: its seal does not match"
                    .formatted(reporter.name())))
        .stream()
        .filter(said -> describes(verdict, said))
        .findFirst()
        .orElseThrow(() ->
            new RefusedException(
                "the page of %s does not hold the verdict given for it"
                    .formatted(reporter.name())));
  }

  private static boolean describes(JsonNode verdict, Statement said) {
    String category =
        said.category() == null ? null : said.category().name().toLowerCase(Locale.ROOT);
    return verdict.required("stance").asString().equals(said.attack() ? "attack" : "clear")
        && Objects.equals(verdict.required("category").stringValue(null), category)
        && verdict.required("confidence").doubleValue()
            == said.confidence() / (double) Entry.CERTAIN
        && Instant.parse(verdict.required("at").asString()).toEpochMilli() == said.stampMillis();
  }

  private Reporter reporter(JsonNode id) {
    Reporter reporter = directory.find(Key.parse(id.asString()));
    if (reporter == null) {
      throw new RefusedException(
          "it names a key that version %d of the roster lacks: it was altered, or needs a newer roster"
              .formatted(roster.version()));
    }
    return reporter;
  }
}
