package repmesh.node.api;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.node.enforce.device.Ban;
import repmesh.node.enforce.device.Bouncers;
import repmesh.node.http.Fields;
import repmesh.node.http.Request;

/**
 * The filters in a bouncer's query. Those by origin and scenario are ignored: they were written for
 * CrowdSec's names, and would hide every ban.
 */
record DecisionFilter(Request request) {
  /** {@code scope} is in small letters. */
  boolean wants(String scope) {
    String scopes = request.parameter(request.parameter("scopes") == null ? "scope" : "scopes");
    return scopes == null
        || scopes.isEmpty()
        || List.of(scopes.toLowerCase(Locale.ROOT).split(" *, *", -1)).contains(scope);
  }

  /** A question about a country or a captcha must not be answered with a ban. */
  boolean wantsType(String offered) {
    String type = request.parameter("type");
    return (wants("ip") || wants("range")) && (type == null || type.equals(offered));
  }

  <T> List<T> page(Stream<T> decisions) {
    return decisions.skip(count("offset", 0)).limit(count("limit", Long.MAX_VALUE)).toList();
  }

  boolean readsAll() {
    return network() == null || "false".equalsIgnoreCase(request.parameter("contains"));
  }

  /** An address is banned by the ranges around it, whichever scope is asked for. */
  Stream<Ban> matching(Bouncers bouncers) {
    Prefix asked = network();
    if (asked == null) {
      return bouncers.all().stream();
    }
    return readsAll()
        ? bouncers.all().stream().filter(ban -> asked.contains(ban.prefix()))
        : bouncers.covering(asked).stream();
  }

  private @Nullable Prefix network() {
    for (String field : List.of("range", "ip", "value")) {
      String text = request.parameter(field);
      if (text != null) {
        // A server on a dual-stack socket passes on a mapped address, or one with a zone.
        InetAddress address =
            text.contains(":")
                ? NetUtil.createInetAddressFromIpAddressString(text.split("%", 2)[0])
                : null;
        return Fields.parse(
            field,
            address == null ? text : address.getHostAddress(),
            Prefix::parseAnyLengthOrAddress);
      }
    }
    return null;
  }

  private long count(String name, long ifZero) {
    return "0".equals(request.parameter(name)) ? ifZero : request.positiveNumber(name, ifZero);
  }
}
