package repmesh.core.custody;

import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Reporter;

/**
 * Says of which logs this node keeps a copy because their author is gone, and so can find no heir
 * for a retired keeper. Each seat tosses its own coin for each log, from its key. So liars cannot
 * keep an honest seat out, nothing can be forgotten, and new keys make up for those that leave.
 */
final class Volunteer {
  /** For each log, on average. Under three are honest with odds of 1 in a hundred billion. */
  private static final int SEATS = 40;

  /** A restart of an author must not have its log copied. */
  private static final long GONE_MILLIS = 60_000;

  private final Self self;
  private byte @Nullable [] secret;
  private long retiredKeys = -1;
  private boolean isNeeded;

  /** Just after a retirement any silence counts, since the next may soon follow. */
  private long waryUntilMillis;

  Volunteer(Self self) {
    this.self = self;
  }

  /** Call it before each review. */
  void noteRoster() {
    long retired = self.roster().rows().stream().filter(Reporter::retired).count();
    if (retiredKeys >= 0 && retired > retiredKeys) {
      waryUntilMillis = self.uptimeMillis() + GONE_MILLIS;
    }
    retiredKeys = retired;
    isNeeded =
        retired > 0
            && self.reporter().isSeated()
            && self.directory().witnessGroups().count()
                < Round.COPIES + self.roster().liarsAtMost();
  }

  /** Only for a node that has followed every log to the present. */
  boolean keeps(Reporter author, IntFunction<Header> heads, Predicate<Header> isSilent) {
    return isNeeded
        && !author.waiting()
        && (author.retired() || isGone(heads.apply(author.number()), isSilent))
        && toss(author.number()) < (double) SEATS / self.roster().seatCount();
  }

  private boolean isGone(Header head, Predicate<Header> isSilent) {
    return isSilent.test(head)
        && (head.stampMillis() < self.nowMillis() - GONE_MILLIS
            || self.uptimeMillis() < waryUntilMillis);
  }

  /** From 0 to 1, and the same under every roster. */
  private double toss(int log) {
    if (secret == null) {
      secret = self.signer().sign(Domain.SAMPLE.message(self.roster().meshId(), _ -> {}));
    }
    var seed = new ByteWriter();
    seed.bytes(secret);
    seed.number(log);
    return (Hash.of(seed.toBytes()).a() >>> 11) * 0x1p-53;
  }
}
