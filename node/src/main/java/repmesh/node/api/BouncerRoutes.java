package repmesh.node.api;

import static repmesh.node.crypto.NodeSalt.SALT;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.table.SaltedSet;
import repmesh.node.enforce.device.Ban;
import repmesh.node.enforce.device.BouncerLimits;
import repmesh.node.enforce.device.Bouncers;
import repmesh.node.enforce.device.Uptime;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.Gate;
import repmesh.node.http.Json;
import repmesh.node.http.Listing;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.http.Source;
import tools.jackson.core.JsonGenerator;

/** The part of CrowdSec's local API that bouncers use. They show a key of their own, no token. */
final class BouncerRoutes {
  /** In stream mode it looks a client up by its address, and skips every range. */
  private static final String TRAEFIK = "crowdsec-bouncer-traefik-plugin";

  private static final String KEY = "X-Api-Key";

  /** A proxy may use one connection for several bouncers. */
  private static final List<String> OF_PROXIES =
      List.of("Via", "Forwarded", "X-Forwarded-For", "X-Real-IP");

  private static final int LONGEST_PRODUCT = 48;
  private static final long FIRST_LIMIT_ID = 1L << 40;

  private final @Nullable Bouncers bouncers;
  private final @Nullable BouncerLimits limits;
  private final Offload offload;
  private final Budget answers;
  private final Gate oneList = new Gate(1);

  /** The decisions of one type. */
  private record Offer(String type, long firstId, Bouncers source, UnaryOperator<List<Ban>> shown) {
    Stream<Listed> list(List<Ban> some) {
      return shown.apply(some).stream().map(ban -> new Listed(this, ban));
    }
  }

  private record Listed(Offer offer, Ban ban) {
    void write(JsonGenerator out) {
      write(offer.source.secondsLeft(ban), out);
    }

    void write(long seconds, JsonGenerator out) {
      out.writeNumberProperty("id", offer.firstId + ban.id());
      out.writeStringProperty("duration", seconds + "s");
      out.writeStringProperty("origin", "repmesh");
      out.writeStringProperty("scenario", "repmesh");
      out.writeStringProperty("scope", ban.scope());
      out.writeStringProperty("type", offer.type);
      out.writeStringProperty("value", ban.value());
    }
  }

  private record News(List<Listed> deleted, List<Listed> added, Runnable undelivered) {}

  /**
   * The closing brace is a chunk of its own. Go's client stops reading there, and keeps its
   * connection only if it has buffered the end of the body by then.
   */
  private static final class Watched implements Source {
    private final Source source;
    private final Runnable ifCutShort;
    private byte @Nullable [] brace;
    private boolean isFinished;

    Watched(Source source, Runnable ifCutShort) {
      this.source = source;
      this.ifCutShort = ifCutShort;
    }

    @Override
    public byte @Nullable [] next() {
      if (brace != null) {
        isFinished = true;
        return brace;
      }
      byte[] piece = source.next();
      if (piece == null || !source.isFinished()) {
        return piece;
      }
      brace = Arrays.copyOfRange(piece, piece.length - 1, piece.length);
      return Arrays.copyOf(piece, piece.length - 1);
    }

    @Override
    public boolean isFinished() {
      return isFinished;
    }

    @Override
    public void close() {
      if (!isFinished) {
        ifCutShort.run();
      }
      source.close();
    }
  }

  BouncerRoutes(
      @Nullable Bouncers bouncers,
      @Nullable BouncerLimits limits,
      Offload offload,
      Budget answers) {
    this.offload = offload;
    this.limits = limits;
    this.bouncers = bouncers;
    this.answers = answers;
  }

  List<Route> routes() {
    return Stream.of(
            Route.open("/v1/decisions/stream", this::poll),
            Route.open("HEAD", "/v1/decisions/stream", asked -> acknowledge(asked, 200)),
            Route.open("HEAD", "/v1/decisions", asked -> acknowledge(asked, 200)),
            Route.open("POST", "/v1/usage-metrics", asked -> acknowledge(asked, 201)),
            Route.open("/v1/decisions", this::lookUp))
        .map(route -> route.withKeys(headers -> keyOf(headers.get(KEY)).isPresent()))
        .toList();
  }

  /** Bouncers try their key so, and report counts that the node has no use for. */
  private CompletableFuture<Answer> acknowledge(Request request, int status) {
    admit(request);
    return CompletableFuture.completedFuture(
        new Answer.Whole(status, "text/plain", Map.of(), new byte[0]));
  }

  private CompletableFuture<Answer> poll(Request request) {
    Bouncers.Client bouncer = client(request);
    String refusal = bouncers().refusal(bouncer, Uptime.millis());
    if (refusal != null) {
      throw new Problem(403, "No bans: " + refusal + ".");
    }
    var filter = new DecisionFilter(request);
    boolean startup = "true".equalsIgnoreCase(request.parameter("startup"));
    long connection = connectionOf(request);
    return oneList
        .pass(request, () -> offload.run(() -> news(bouncer, connection, filter, startup)))
        .thenApply(this::tell);
  }

  private News news(
      Bouncers.Client bouncer, long connection, DecisionFilter filter, boolean startup) {
    var rewinds = new ArrayList<Runnable>();
    var deleted = new ArrayList<Listed>();
    var added = new ArrayList<Listed>();
    List<Offer> offers = offers(bouncer, filter);
    for (Offer offer : offers) {
      Bouncers.Poll poll = offer.source.poll(bouncer, connection, startup, Uptime.millis());
      rewinds.add(() -> offer.source.undelivered(bouncer, poll));
      // Many bouncers delete by value. So a limit waits until the end of its ban has been told,
      // and that is then not repeated by choice.
      var told = new SaltedSet<>(deleted.stream().map(it -> it.ban.prefix()).toList(), SALT);
      offer.list(poll.added()).filter(it -> !told.contains(it.ban.prefix())).forEach(added::add);
      boolean mayUndoLimit = offers.size() > 1 && !offer.source.limits();
      offer
          .list(
              poll.deletedLessRepeats(
                  prefix -> mayUndoLimit && !offers.getLast().source.covering(prefix).isEmpty()))
          .forEach(deleted::add);
    }
    return new News(deleted, added, () -> rewinds.forEach(Runnable::run));
  }

  private Answer tell(News news) {
    try {
      Answer answer =
          Listing.answer(
              answers,
              _ -> {},
              List.of(
                  new Listing.Part<>("deleted", news.deleted, (gone, out) -> gone.write(0, out)),
                  new Listing.Part<>("new", news.added, Listed::write)));
      return answer instanceof Answer.Streamed(var type, var headers, Source source)
          ? new Answer.Streamed(type, headers, new Watched(source, news.undelivered))
          : answer;
    } catch (Problem refusal) {
      news.undelivered.run();
      throw refusal;
    }
  }

  /** Bans come first, for a bouncer that reads only one decision. */
  private List<Offer> offers(Bouncers.Client bouncer, DecisionFilter filter) {
    var offers = new ArrayList<Offer>();
    offers.add(new Offer("ban", 0, bouncers(), UnaryOperator.identity()));
    if (limits != null && limits.suits(bouncer)) {
      offers.add(new Offer(limits.type(), FIRST_LIMIT_ID, limits.device(), limits::outsideBans));
    }
    offers.removeIf(offer -> !filter.wantsType(offer.type));
    return offers;
  }

  private CompletableFuture<Answer> lookUp(Request request) {
    var filter = new DecisionFilter(request);
    List<Offer> offers = offers(client(request), filter);
    Supplier<List<Listed>> search =
        () ->
            filter.page(
                offers.stream()
                    .flatMap(offer -> offer.list(filter.matching(offer.source).toList())));
    return bouncers()
        .whenLoaded()
        .thenComposeAsync(
            _ ->
                !offers.isEmpty() && filter.readsAll()
                    ? oneList.pass(request, () -> offload.run(search))
                    : CompletableFuture.completedFuture(search.get()),
            offload.apiThread())
        .thenApply(this::array);
  }

  /** Some bouncers take anything but the word null for a ban. */
  private Answer array(List<Listed> bans) {
    if (bans.isEmpty()) {
      return Answer.ok(Answer.JSON, Json.value(JsonGenerator::writeNull));
    }
    return Listing.array(answers, bans, Listed::write);
  }

  private Bouncers.Client client(Request request) {
    int key = admit(request);
    String agent = Objects.requireNonNullElse(request.header("User-Agent"), "a-bouncer");
    String product =
        agent
            .substring(0, Math.min(agent.length(), LONGEST_PRODUCT))
            .toLowerCase(Locale.ROOT)
            .split("[^a-z0-9_-]", 2)[0];
    boolean takesRanges =
        !bouncers().isAddressKey(key)
            && !product.equals(TRAEFIK)
            && new DecisionFilter(request).wants("range");
    InetAddress address = forwardedFor(request).orElse(request.client().address());
    return new Bouncers.Client(key, address.getHostAddress(), product, takesRanges);
  }

  private static long connectionOf(Request request) {
    if (forwardedFor(request).isPresent()) {
      return Bouncers.FORWARDED;
    }
    return OF_PROXIES.stream().anyMatch(request.headers()::contains)
        ? Bouncers.NO_CONNECTION
        : request.client().connection();
  }

  /** It only tells apart the holders of one key, so it need not be trusted. */
  private static Optional<InetAddress> forwardedFor(Request request) {
    return Stream.of("X-Forwarded-For", "X-Real-IP")
        .flatMap(name -> Stream.ofNullable(request.header(name)))
        .map(hops -> NetUtil.createInetAddressFromIpAddressString(hops.split(",", 2)[0].strip()))
        .filter(Objects::nonNull)
        .findFirst();
  }

  private OptionalInt keyOf(@Nullable String key) {
    return bouncers == null || key == null ? OptionalInt.empty() : bouncers.admit(key);
  }

  private int admit(Request request) {
    return keyOf(request.header(KEY))
        .orElseThrow(() ->
            new Problem(
                403, "Send one of this node's enforce.crowdsec.keys in the header X-Api-Key."));
  }

  private Bouncers bouncers() {
    return Objects.requireNonNull(bouncers);
  }
}
