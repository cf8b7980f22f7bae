package repmesh.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import repmesh.node.config.Tokens;

/** Checks a request's token and finds its route, before any of its body is kept. */
public final class Router {
  private static final String SCHEME = "Bearer ";
  private static final String BASIC = "Basic ";

  /** The scheme in which OASIS's TAXII client sends a token. */
  private static final String TOKEN = "Token ";

  private final List<Token> tokens = new ArrayList<>();
  private final List<Route> routes;

  /** By their paths, those that most requests name as they are: no parameter, query or escape. */
  private final Map<String, List<Route>> byPlainPath = new TreeMap<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record Token(byte[] text, Access access) {}

  public record Match(Route route, String subject, Map<String, List<String>> query) {}

  public Router(Tokens tokens, List<Route> routes) {
    this.routes = routes;
    admit(tokens.full(), Access.FULL);
    admit(tokens.sensor(), Access.SENSOR);
    admit(tokens.read(), Access.READ);
    for (Route route : routes) {
      byPlainPath.computeIfAbsent(
          route.path(), path -> routes.stream().filter(it -> it.subjectOf(path) != null).toList());
    }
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
    for (Token token : tokens) {
      // The time that a miss takes depends only on the length of what was shown.
      if (MessageDigest.isEqual(shown, token.text)) {
        return token.access;
      }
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
    return !openRoutes(head).isEmpty();
  }

  boolean knowsKey(HttpRequest head) {
    return openRoutes(head).stream().anyMatch(route -> route.knowsKey().test(head.headers()));
  }

  private List<Route> openRoutes(HttpRequest head) {
    List<Route> plain = byPlainPath.get(head.uri());
    String path = plain != null ? head.uri() : new QueryStringDecoder(head.uri()).rawPath();
    var open = new ArrayList<Route>();
    for (Route route : plain != null ? plain : routes) {
      if (route.open()
          && route.method().equals(head.method().name())
          && route.subjectOf(path) != null) {
        open.add(route);
      }
    }
    return open;
  }

  public Match match(HttpRequest head) {
    List<Route> plain = byPlainPath.get(head.uri());
    if (plain != null) {
      return match(head, plain, head.uri(), Map.of());
    }
    try {
      var target = new QueryStringDecoder(head.uri());
      return match(head, routes, target.path(), target.parameters());
    } catch (IllegalArgumentException _) {
      throw Problem.badRequest("The URL has a '%' that two hexadecimal digits do not follow.");
    }
  }

  private static Match match(
      HttpRequest head, List<Route> routes, String path, Map<String, List<String>> query) {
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

  private void admit(List<String> texts, Access access) {
    texts.forEach(text -> tokens.add(new Token(text.getBytes(UTF_8), access)));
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
