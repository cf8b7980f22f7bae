package repmesh.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import repmesh.node.config.Tokens;

/** Checks a request's token and finds its route, before any of its body is kept. */
public final class Router {
  private static final String SCHEME = "Bearer ";
  private static final String BASIC = "Basic ";

  /** The scheme in which OASIS's TAXII client sends a token. */
  private static final String TOKEN = "Token ";

  private final Tokens tokens;
  private final List<Route> routes;

  public record Match(Route route, String subject, Map<String, List<String>> query) {}

  public Router(Tokens tokens, List<Route> routes) {
    this.tokens = tokens;
    this.routes = routes;
  }

  Access checkToken(HttpRequest head) {
    String given = head.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    // Many TAXII clients know no other way. Nowhere else, since a browser would repeat it by
    // itself.
    boolean takesPassword = head.uri().startsWith("/taxii2/");
    if (takesPassword && given.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
      given = SCHEME + password(given.substring(BASIC.length()).strip());
    } else if (takesPassword && given.regionMatches(true, 0, TOKEN, 0, TOKEN.length())) {
      given = SCHEME + given.substring(TOKEN.length());
    }
    if (!given.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw unauthorized(
          "Send the node's token in the header 'Authorization: Bearer TOKEN'.", takesPassword);
    }
    byte[] shown = given.substring(SCHEME.length()).strip().getBytes(UTF_8);
    if (isAmong(shown, tokens.full())) {
      return Access.FULL;
    }
    if (isAmong(shown, tokens.sensor())) {
      return Access.SENSOR;
    }
    if (isAmong(shown, tokens.read())) {
      return Access.READ;
    }
    throw unauthorized(
        "The token is wrong. Use one from [api] in this node's config.", takesPassword);
  }

  /** Only a POST may have a body, and that of an open route is not kept. */
  boolean isOpen(HttpRequest head) {
    if (!head.method().equals(HttpMethod.POST)
        && (HttpUtil.isTransferEncodingChunked(head) || HttpUtil.getContentLength(head, 0L) > 0)) {
      return false;
    }
    return openRoutes(head).findAny().isPresent();
  }

  boolean knowsKey(HttpRequest head) {
    return openRoutes(head).anyMatch(route -> route.knowsKey().test(head.headers()));
  }

  private Stream<Route> openRoutes(HttpRequest head) {
    String path = new QueryStringDecoder(head.uri()).rawPath();
    return routes.stream()
        .filter(route ->
            route.open()
                && route.method().equals(head.method().name())
                && route.subjectOf(path) != null);
  }

  public Match match(HttpRequest head) {
    String path;
    Map<String, List<String>> query;
    try {
      var target = new QueryStringDecoder(head.uri());
      path = target.path();
      query = target.parameters();
    } catch (IllegalArgumentException _) {
      throw Problem.badRequest("The URL has a '%' that two hexadecimal digits do not follow.");
    }
    var allowed = new StringJoiner(", ");
    for (Route route : routes) {
      String subject = route.subjectOf(path);
      if (subject != null) {
        if (route.method().equals(head.method().name())) {
          return new Match(route, subject, query);
        }
        allowed.add(route.method());
      }
    }
    if (allowed.length() == 0) {
      throw new Problem(404, "There is nothing at " + Problem.quote(path) + ". See /openapi.json.");
    }
    throw new Problem(405, Problem.quote(path) + " takes only " + allowed + ".")
        .withHeader("Allow", allowed.toString());
  }

  /** The time that a miss takes depends only on the length of what was shown. */
  private static boolean isAmong(byte[] shown, List<String> tokens) {
    return tokens.stream().anyMatch(token -> MessageDigest.isEqual(shown, token.getBytes(UTF_8)));
  }

  /** Some clients send a password only when the challenge asks for one. */
  private static Problem unauthorized(String detail, boolean takesPassword) {
    String challenge = takesPassword ? "Basic realm=\"repmesh\", Bearer" : "Bearer";
    return new Problem(401, detail).withHeader("WWW-Authenticate", challenge);
  }

  private static String password(String credentials) {
    try {
      String pair = new String(Base64.getDecoder().decode(credentials), UTF_8);
      return pair.substring(pair.indexOf(':') + 1);
    } catch (IllegalArgumentException _) {
      throw unauthorized("The credentials are not in Base64.", true);
    }
  }
}
