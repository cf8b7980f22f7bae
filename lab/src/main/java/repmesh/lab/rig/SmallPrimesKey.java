package repmesh.lab.rig;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.bouncycastle.util.BigIntegers;
import repmesh.core.roster.RunSigner;
import repmesh.node.crypto.Iso9796;

/**
 * An RSA key whose modulus has 64 prime factors. Anyone could factor it, but it is made at once and
 * signs about as quickly as Ed25519, so one machine signs for thousands of seats. To check one of
 * its signatures takes just the work that any other takes.
 */
final class SmallPrimesKey {
  private static final int FACTORS = RunSigner.BYTES / Integer.BYTES;

  /** So near to 2^32 that any 64 make 2,048 bits. Each is 2 modulo 3, so cubes have one root. */
  private static final long[] PRIMES =
      LongStream.iterate((1L << Integer.SIZE) - 5, it -> it - 6)
          .filter(it -> BigInteger.valueOf(it).isProbablePrime(64))
          .limit(4 * FACTORS)
          .toArray();

  private final long[] primes;
  private final long[] coefficients = new long[FACTORS];
  private final BigInteger modulus;

  private SmallPrimesKey(RandomGenerator random) {
    primes =
        random.ints(0, PRIMES.length).distinct().limit(FACTORS).mapToLong(i -> PRIMES[i]).toArray();
    modulus =
        LongStream.of(primes)
            .mapToObj(BigInteger::valueOf)
            .reduce(BigInteger.ONE, BigInteger::multiply);
    for (int i = 0; i < FACTORS; i++) {
      long others = 1;
      for (long other : primes) {
        others = other == primes[i] ? others : times(others, other, primes[i]);
      }
      coefficients[i] = power(others, primes[i] - 2, primes[i]);
    }
  }

  static RunSigner generate(RandomGenerator random) {
    var key = new SmallPrimesKey(random);
    return Iso9796.signer(bytesOf(key.modulus), key::cubeRoot);
  }

  /** Takes the root modulo each prime, and joins those by the Chinese remainder theorem. */
  private byte[] cubeRoot(byte[] block) {
    long[] residues = new long[FACTORS];
    for (var words = ByteBuffer.wrap(block); words.hasRemaining(); ) {
      long word = Integer.toUnsignedLong(words.getInt());
      for (int i = 0; i < FACTORS; i++) {
        residues[i] = Long.remainderUnsigned(residues[i] << Integer.SIZE | word, primes[i]);
      }
    }
    BigInteger sum = BigInteger.ZERO;
    BigInteger product = BigInteger.ONE;
    for (int i = 0; i < FACTORS; i++) {
      long root = power(residues[i], (2 * primes[i] - 1) / 3, primes[i]);
      var term = BigInteger.valueOf(times(root, coefficients[i], primes[i]));
      var prime = BigInteger.valueOf(primes[i]);
      sum = sum.multiply(prime).add(product.multiply(term));
      product = product.multiply(prime);
    }
    return bytesOf(sum.mod(modulus));
  }

  private static long power(long base, long exponent, long prime) {
    long result = 1;
    long square = base;
    for (long rest = exponent; rest > 0; rest >>= 1) {
      result = (rest & 1) == 0 ? result : times(result, square, prime);
      square = times(square, square, prime);
    }
    return result;
  }

  private static long times(long one, long other, long prime) {
    return Long.remainderUnsigned(one * other, prime);
  }

  private static byte[] bytesOf(BigInteger number) {
    return BigIntegers.asUnsignedByteArray(RunSigner.BYTES, number);
  }
}
