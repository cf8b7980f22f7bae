package repmesh.sensor.listen;

import org.jspecify.annotations.Nullable;
import repmesh.sensor.read.Sampling;

/**
 * The rates that exporters state in options records: for a sampler, an interface or everything.
 * Some state them in another observation domain than that of the flows.
 */
final class SamplingRates {
  /** Apart from the numbers of samplers. */
  private static final long FIRST_INTERFACE = 1L << 60;

  private static final long ANY_SAMPLER = FIRST_INTERFACE - 1;

  private static final long ANY_INTERFACE = FIRST_INTERFACE - 2;
  private static final long NONE = -1;

  private record Question(Scope domain, long sampler, long port) {}

  private final ScopeTable<Integer> rates = new ScopeTable<>();
  private boolean knowsInterfaces;

  /** Neighbouring flows mostly ask the same. */
  private @Nullable Question lastQuestion;

  private int lastAnswer;

  void learn(Scope domain, DataRecord options) {
    int rate = options.rate();
    if (rate == Sampling.UNSTATED) {
      return;
    }
    lastQuestion = null;
    if (options.has(Element.SAMPLER)) {
      put(domain.with(options.get(Element.SAMPLER)), rate);
      put(domain.with(ANY_SAMPLER), rate);
    } else if (options.has(Element.INTERFACE)) {
      knowsInterfaces = true;
      put(domain.with(FIRST_INTERFACE + options.get(Element.INTERFACE)), rate);
      // Interface 0 stands for all.
      if (options.get(Element.INTERFACE) != 0) {
        put(domain.with(ANY_INTERFACE), rate);
        return;
      }
    }
    // For flows that name neither.
    put(domain, rate);
  }

  int of(Scope domain, DataRecord flow) {
    int own = flow.rate();
    if (own != Sampling.UNSTATED) {
      return own;
    }
    long sampler = flow.has(Element.SAMPLER) ? flow.get(Element.SAMPLER) : NONE;
    long port = knowsInterfaces && flow.has(Element.INTERFACE) ? flow.get(Element.INTERFACE) : NONE;
    var question = new Question(domain, sampler, port);
    if (!question.equals(lastQuestion)) {
      lastQuestion = question;
      lastAnswer = lookUp(domain, flow);
    }
    return lastAnswer;
  }

  private int lookUp(Scope domain, DataRecord flow) {
    int rate = Sampling.UNSTATED;
    if (flow.has(Element.SAMPLER)) {
      rate = find(domain.with(flow.get(Element.SAMPLER)));
      // A sampler that is not described yet may have any rate, and 0 is often none at all.
      if (find(domain.with(ANY_SAMPLER)) != Sampling.UNSTATED) {
        return rate;
      }
    }
    if (rate == Sampling.UNSTATED && flow.has(Element.INTERFACE)) {
      rate = find(domain.with(FIRST_INTERFACE + flow.get(Element.INTERFACE)));
    }
    rate = rate == Sampling.UNSTATED ? find(domain) : rate;
    return rate == Sampling.UNSTATED && !flow.has(Element.INTERFACE)
        ? find(domain.with(ANY_INTERFACE))
        : rate;
  }

  private void put(Scope scope, int rate) {
    rates.put(scope, rate);
    rates.put(scope.inAllDomains(), rate);
  }

  private int find(Scope scope) {
    Integer rate = rates.get(scope);
    rate = rate != null ? rate : rates.get(scope.inAllDomains());
    return rate != null ? rate : Sampling.UNSTATED;
  }
}
