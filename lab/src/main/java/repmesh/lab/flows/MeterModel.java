package repmesh.lab.flows;

import java.util.List;
import java.util.stream.Stream;
import repmesh.core.decision.state.State;
import repmesh.node.config.Limiting;

/**
 * What nftables does to one prefix at the default rates, in token buckets. Traffic is counted in
 * conversations. One of TCP passes if its first or second SYN does, and one of datagrams by the
 * share of them that pass. The meter on the rest of TCP is left out.
 */
final class MeterModel {
  /** Packets, and the conversations that they stand for. */
  static final class Amount {
    private double packets;
    private double traffic;

    void add(double morePackets, double moreTraffic) {
      packets += morePackets;
      traffic += moreTraffic;
    }
  }

  /** What comes in one step, by whether its sender goes on after a lost packet. */
  static final class Step {
    private final List<Amount> amounts = Stream.generate(Amount::new).limit(4).toList();

    Amount syns(boolean repeats) {
      return amounts.get(repeats ? 0 : 1);
    }

    Amount datagrams(boolean repeats) {
      return amounts.get(repeats ? 2 : 3);
    }
  }

  private static final class Bucket {
    private final double perStep;
    private final double burst;
    private double tokens;

    Bucket(double perSecond, int burstSeconds) {
      perStep = perSecond * Stay.STEP_MILLIS / 1000;
      burst = perSecond * burstSeconds;
      tokens = burst;
    }

    /** The share of a step's packets that passes. */
    double pass(double packets) {
      tokens = Math.min(burst, tokens + perStep);
      double taken = Math.min(tokens, packets);
      tokens -= taken;
      return packets == 0 ? 1 : taken / packets;
    }
  }

  private final boolean allRepeat;
  private final Bucket firstSyns = new Bucket(Limiting.FIRST_TRIES_PER_MINUTE / 60.0, 60);
  private final Bucket firstDatagrams = new Bucket(Limiting.FIRST_TRIES_PER_MINUTE / 60.0, 60);
  private final Bucket repeatedSyns =
      new Bucket(Limiting.USUAL.connections(), Limiting.CONNECTION_BURST_SECONDS);
  private final Bucket datagrams = new Bucket(Limiting.USUAL.datagrams(), 1);
  private double passed;
  private State harshest = State.NONE;

  MeterModel(boolean allRepeat) {
    this.allRepeat = allRepeat;
  }

  double passed() {
    return passed;
  }

  State harshest() {
    return harshest;
  }

  void take(State action, Step step) {
    if (action == State.NONE) {
      step.amounts.forEach(amount -> passed += amount.traffic);
    } else if (action == State.LIMIT) {
      passed += ofSyns(step.syns(true), step.syns(false));
      passed += ofDatagrams(step.datagrams(true), step.datagrams(false));
    }
    if (action.compareTo(harshest) > 0) {
      harshest = action;
    }
  }

  private double ofSyns(Amount repeating, Amount single) {
    double first = firstSyns.pass(repeating.packets + single.packets);
    double second =
        repeatedSyns.pass((1 - first) * (repeating.packets + (allRepeat ? single.packets : 0)));
    return first * (repeating.traffic + single.traffic)
        + (1 - first) * second * (repeating.traffic + (allRepeat ? single.traffic : 0));
  }

  private double ofDatagrams(Amount repeating, Amount single) {
    double share = datagrams.pass(repeating.packets + single.packets);
    double first = allRepeat ? 1 : firstDatagrams.pass(share * single.packets);
    return share * (repeating.traffic + first * single.traffic);
  }
}
