package repmesh.node.enforce.device;

import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import repmesh.node.config.Enforcing;
import repmesh.node.config.Limiting;

/** The limits that CrowdSec's bouncers fetch, and which bouncers may be told of them. */
public final class BouncerLimits {
  /** These can only ban. */
  private static final Pattern ONLY_BAN = Pattern.compile("firewall|blocklist|mikrotik|unifi");

  private final Bouncers limits;
  private final Bouncers bans;
  private final @Nullable String statedType;

  public BouncerLimits(
      Enforcing.ToBouncers target, long leaseMillis, Limiting limiting, Bouncers bans) {
    this.limits = new Bouncers(target, leaseMillis, true, BouncerStarts.inMemory());
    this.bans = bans;
    this.statedType = limiting.bouncerType();
  }

  public Bouncers device() {
    return limits;
  }

  /** CrowdSec's word for what is to be done, for a bouncer that limits suit. */
  public String type() {
    return Objects.requireNonNull(statedType);
  }

  /**
   * Any bouncer may ban in the place of a captcha, and only the operator can know that none does.
   */
  public boolean suits(Bouncers.Client client) {
    return statedType != null && !ONLY_BAN.matcher(client.product()).find();
  }

  /**
   * Many bouncers keep one decision for an address, so a limit or its end could undo a ban. What is
   * left out for that ends with its short lease.
   */
  public List<Ban> outsideBans(List<Ban> some) {
    return some.stream().filter(limit -> bans.covering(limit.prefix()).isEmpty()).toList();
  }
}
