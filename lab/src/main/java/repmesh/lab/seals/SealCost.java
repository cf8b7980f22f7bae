package repmesh.lab.seals;

import java.lang.management.ManagementFactory;
import java.lang.reflect.Method;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import repmesh.core.roster.Verifier;
import repmesh.node.crypto.Der;
import repmesh.node.crypto.Ed25519;

/** Times one check of a seal in each way, over the keys of 3,000 seats in random order. */
public final class SealCost {
  private static final int SEATS = 3_000;
  private static final int MESSAGE_BYTES = 165;
  private static final int ROUNDS = 7;
  private static final String NATIVE = "com.amazon.corretto.crypto.provider.";

  private final List<Signed> all = new ArrayList<>();
  private final List<byte[]> keys = new ArrayList<>();

  private SealCost() {
    var random = new Random(1);
    for (Ed25519 signer : Stream.generate(Ed25519::generate).limit(SEATS).toList()) {
      for (int i = 0; i < 4; i++) {
        var message = new byte[MESSAGE_BYTES];
        random.nextBytes(message);
        all.add(new Signed(keys.size(), signer.key(), message, signer.sign(message)));
      }
      keys.add(signer.key().toBytes());
    }
    Collections.shuffle(all, random);
  }

  public static void main(String[] args)
      throws ReflectiveOperationException, GeneralSecurityException {
    var trial = new SealCost();
    Verifier node = Ed25519.verifier();
    trial.time("as a node does", it -> node.verify(it.key(), it.message(), it.signature()));
    trial.timeWithoutJca();
    trial.timePortable();
    for (int teeth : new int[] {4, 6, 8}) {
      var base = new Comb(Point.BASE, teeth);
      List<Comb> combs = trial.keys.stream().map(key -> new Comb(key, teeth)).toList();
      trial.time(
          "tables per key, %d MiB".formatted((4L * SEATS * Point.STORED << teeth) >> 20),
          it -> combs.get(it.seat()).verify(it, base));
    }
    for (int size : new int[] {64, 512}) {
      trial.time("batches of " + size, size, new Batch(trial.keys)::verify);
    }
  }

  /** Calls the provider's private native method. The keys stay reachable, and so allocated. */
  private void timeWithoutJca() throws ReflectiveOperationException, GeneralSecurityException {
    var provider =
        (java.security.Provider)
            Class.forName(NATIVE + "AmazonCorrettoCryptoProvider").getField("INSTANCE").get(null);
    Method translate = method("AmazonCorrettoCryptoProvider", "translateKey");
    Object type =
        Stream.of(Class.forName(NATIVE + "EvpKeyType").getEnumConstants())
            .filter(it -> it.toString().startsWith("Ed"))
            .findFirst()
            .orElseThrow();
    Method use = method("EvpKey", "use");
    Method verifyRaw = method("EvpSignatureRaw", "verifyRaw");
    var held = new ArrayList<Object>();
    var pointers = new ArrayList<Object>();
    for (byte[] key : keys) {
      PublicKey parsed =
          KeyFactory.getInstance("Ed25519")
              .generatePublic(new X509EncodedKeySpec(Der.ofKey(new repmesh.core.roster.Key(key))));
      held.add(translate.invoke(provider, parsed, type));
      Class<?> function = use.getParameterTypes()[0];
      pointers.add(
          use.invoke(
              held.getLast(),
              java.lang.reflect.Proxy.newProxyInstance(
                  function.getClassLoader(),
                  new Class<?>[] {function},
                  (_, _, given) -> given[0])));
    }
    time(
        "the native call alone",
        it -> {
          try {
            return (Boolean)
                verifyRaw.invoke(
                    null,
                    pointers.get(it.seat()),
                    0,
                    false,
                    0L,
                    0,
                    it.message(),
                    0,
                    MESSAGE_BYTES,
                    it.signature(),
                    0,
                    64);
          } catch (ReflectiveOperationException _) {
            return false;
          }
        });
    java.lang.ref.Reference.reachabilityFence(held);
  }

  private void timePortable() {
    var points =
        keys.stream()
            .map(key ->
                org.bouncycastle.math.ec.rfc8032.Ed25519.validatePublicKeyPartialExport(key, 0))
            .toList();
    time(
        "BouncyCastle, without the check of R's order",
        it ->
            org.bouncycastle.math.ec.rfc8032.Ed25519.verify(
                it.signature(), 0, points.get(it.seat()), it.message(), 0, MESSAGE_BYTES));
  }

  private void time(String name, Predicate<Signed> verify) {
    time(name, 1, one -> verify.test(one.getFirst()));
  }

  private void time(String name, int size, Predicate<List<Signed>> verify) {
    List<List<Signed>> batches = all.stream().gather(Gatherers.windowFixed(size)).toList();
    var forged = new ArrayList<>(batches.getFirst());
    Signed real = forged.getFirst();
    forged.set(0, new Signed(real.seat(), real.key(), new byte[MESSAGE_BYTES], real.signature()));
    var micros = new double[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      if (!batches.stream().allMatch(verify) || verify.test(forged)) {
        throw new IllegalStateException(name + " gives wrong answers");
      }
      micros[round] =
          (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start)
              / 1e3
              / all.size();
    }
    Arrays.sort(micros);
    System.out.printf("%-48s %5.1f us (least %.1f)%n", name, micros[ROUNDS / 2], micros[0]);
  }

  private static Method method(String type, String name) throws ClassNotFoundException {
    Method found =
        Stream.of(Class.forName(NATIVE + type).getDeclaredMethods())
            .filter(method -> method.getName().equals(name))
            .findFirst()
            .orElseThrow();
    found.setAccessible(true);
    return found;
  }
}
