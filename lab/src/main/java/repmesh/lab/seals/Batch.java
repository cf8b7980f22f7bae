package repmesh.lab.seals;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Checks many signatures with one random sum, by Pippenger's buckets. It does not check the order
 * of each R, so it passes some crafted signatures that a node must refuse: its cost is a floor.
 */
final class Batch {
  private static final byte[] NEUTRAL = new Point().encodeNegative();

  private final List<Point> keys;
  private final Point base = Point.negativeOf(Point.BASE);
  private final Random random = new Random(1);

  private record Term(Point point, BigInteger scalar) {}

  Batch(List<byte[]> keysBySeat) {
    keys = keysBySeat.stream().map(Point::negativeOf).toList();
  }

  boolean verify(List<Signed> batch) {
    var terms = new ArrayList<Term>();
    BigInteger ofBase = BigInteger.ZERO;
    for (Signed signed : batch) {
      var weight = new BigInteger(128, random);
      terms.add(new Term(Point.negativeOf(signed.signature()), weight));
      terms.add(new Term(keys.get(signed.seat()), weight.multiply(signed.k()).mod(Signed.ORDER)));
      ofBase = ofBase.subtract(weight.multiply(signed.s()));
    }
    terms.add(new Term(base, ofBase.mod(Signed.ORDER)));
    return Arrays.equals(sum(terms, batch.size() < 200 ? 4 : 6).encodeNegative(), NEUTRAL);
  }

  private static Point sum(List<Term> terms, int width) {
    List<Point> buckets = Stream.generate(Point::new).limit(1 << width).toList();
    var total = new Point();
    var running = new Point();
    for (int at = 252 / width * width; at >= 0; at -= width) {
      for (int i = 0; i < width; i++) {
        total.twice();
      }
      buckets.forEach(Point::clear);
      for (Term term : terms) {
        int digit = term.scalar.shiftRight(at).intValue() & (buckets.size() - 1);
        if (digit > 0) {
          buckets.get(digit).plus(term.point);
        }
      }
      running.clear();
      for (int digit = buckets.size() - 1; digit > 0; digit--) {
        running.plus(buckets.get(digit));
        total.plus(running);
      }
    }
    return total;
  }
}
