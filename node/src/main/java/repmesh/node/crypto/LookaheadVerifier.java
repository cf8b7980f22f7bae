package repmesh.node.crypto;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Key;
import repmesh.core.roster.Verifier;

/**
 * Checks the later signatures of a frame on another thread, while the caller works on the earlier
 * items. Whatever that thread has not begun, the caller checks itself.
 */
public final class LookaheadVerifier implements Verifier {
  /** Fewer are not worth waking a further thread. */
  private static final int CHECKS_PER_THREAD = 24;

  /** To wake a thread costs as much as a check or two, so a few are checked in turn. */
  private static final int LEAST_CHECKS = 12;

  private record Pending(Check check, FutureTask<Boolean> answer, @Nullable Pending next) {
    boolean isOf(Key key, byte[] message) {
      return check.key().equals(key) && Arrays.equals(check.message(), message);
    }
  }

  private final Verifier verifier;
  private final Executor helper;

  /** By the very array of the signature. */
  private final ScopedValue<IdentityHashMap<byte[], Pending>> expected = ScopedValue.newInstance();

  /** {@code helper} may drop any task. */
  public LookaheadVerifier(Verifier verifier, Executor helper) {
    this.verifier = verifier;
    this.helper = helper;
  }

  @Override
  public boolean verify(Key key, byte[] message, byte[] signature) {
    Pending pending = expected.isBound() ? expected.get().get(signature) : null;
    if (pending == null || !pending.isOf(key, message)) {
      return verifier.verify(key, message, signature);
    }
    pending.answer.run();
    // If the other thread is at this one, it gets ahead while the caller checks the next.
    for (Pending next = pending.next; next != null && !pending.answer.isDone(); next = next.next) {
      next.answer.run();
    }
    return pending.answer.isDone()
        ? pending.answer.resultNow()
        : verifier.verify(key, message, signature);
  }

  @Override
  public void expecting(Supplier<List<Check>> checks, Runnable work) {
    List<Check> wanted = checks.get();
    if (wanted.size() < LEAST_CHECKS) {
      work.run();
      return;
    }
    var all = new ArrayDeque<Pending>();
    var bySignature = new IdentityHashMap<byte[], Pending>();
    for (Check check : wanted.reversed()) {
      var answer =
          new FutureTask<>(() -> verifier.verify(check.key(), check.message(), check.signature()));
      all.addFirst(new Pending(check, answer, all.peekFirst()));
      bySignature.put(check.signature(), all.getFirst());
    }
    // The caller needs the first before the other thread is awake.
    all.pollFirst();
    for (int left = all.size(); left > 0; left -= CHECKS_PER_THREAD) {
      helper.execute(() -> all.forEach(pending -> pending.answer.run()));
    }
    try {
      ScopedValue.where(expected, bySignature).run(work);
    } finally {
      // Nobody is charged for what the work did not ask for.
      all.forEach(pending -> pending.answer.cancel(false));
    }
  }
}
