package repmesh.sensor.listen;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import repmesh.sensor.read.Sampling;

/**
 * The rates that exporters state in options records. A rate holds only for a flow that is shown to
 * lie in its scope: a sampler, an interface, a template, a domain or the whole exporter. Samplers
 * and interfaces may be described in another domain than that of the flows, but behind a relay that
 * may be another router's.
 */
final class SamplingRates {
  /** Apart from the numbers of samplers. */
  private static final long FIRST_INTERFACE = 1L << 60;

  private static final long ANY_SAMPLER = FIRST_INTERFACE - 1;

  private static final long ANY_SCOPE = FIRST_INTERFACE - 2;
  private static final long FIRST_TEMPLATE = 1L << 61;
  private static final long NONE = -1;

  private record Question(Scope domain, int template, long sampler, long port) {}

  /** The domain that has stated a rate for all, and whether another has stated another. */
  private record Lender(Scope domain, boolean isContested) {}

  private final ScopeTable<Integer> rates = new ScopeTable<>();
  private final ScopeTable<Lender> lenders = new ScopeTable<>();
  private final ScopeTable<Boolean> domainsWithFlows = new ScopeTable<>();
  private boolean isPortShared;
  private boolean hasBorrowedInDoubt;
  private final Consumer<String> caveats;
  private boolean knowsInterfaces;

  /** Neighbouring flows mostly ask the same. */
  private @Nullable Question lastQuestion;

  private int lastAnswer;

  SamplingRates(Consumer<String> caveats) {
    this.caveats = caveats;
  }

  /** Before each datagram. */
  void begin(boolean isPortShared) {
    this.isPortShared = isPortShared;
    hasBorrowedInDoubt = false;
    lastQuestion = null;
  }

  void sawFlows(Scope domain) {
    domainsWithFlows.put(domain, true);
  }

  /** Whether a flow of this datagram has been refused a rate that may or may not be its own. */
  boolean hasBorrowedInDoubt() {
    return hasBorrowedInDoubt;
  }

  /** A stated rate of 0 ends the earlier one. */
  void learn(Scope sender, DataRecord options) {
    int rate = options.rate();
    if (!options.hasRate()) {
      return;
    }
    lastQuestion = null;
    // Domain 0 stands for none in particular.
    boolean isOfOneDomain = options.get(Element.DOMAIN_SCOPE) != 0;
    Scope domain = isOfOneDomain ? sender.inDomain(options.get(Element.DOMAIN_SCOPE)) : sender;
    ObjIntConsumer<Scope> put = isOfOneDomain ? rates::put : this::putInAllDomains;
    if (rate > 1) {
      rates.put(anywhereAt(sender), rate);
    }
    if (options.has(Element.SAMPLER)) {
      put.accept(domain.with(options.get(Element.SAMPLER)), rate);
      put.accept(domain.with(ANY_SAMPLER), 1);
    } else if (options.has(Element.INTERFACE)) {
      knowsInterfaces = true;
      put.accept(domain.with(FIRST_INTERFACE + options.get(Element.INTERFACE)), rate);
      // Interface 0 stands for all.
      if (options.get(Element.INTERFACE) == 0) {
        put.accept(domain, rate);
      }
    } else if (options.has(Element.TEMPLATE_SCOPE)) {
      rates.put(domain.with(FIRST_TEMPLATE + options.get(Element.TEMPLATE_SCOPE)), rate);
    } else if (!options.has(Element.OTHER_SCOPE)) {
      if (options.has(Element.DOMAIN_SCOPE)) {
        rates.put(sender.inDomain(options.get(Element.DOMAIN_SCOPE)), rate);
      } else if (options.has(Element.PROCESS_SCOPE)) {
        rates.put(domain, rate);
      } else {
        putInAllDomains(domain, rate);
      }
    }
  }

  /** Its number may be used for another. */
  void forgetTemplate(Scope template) {
    lastQuestion = null;
    rates.remove(template.with(FIRST_TEMPLATE + template.id()));
  }

  int of(Scope domain, int template, DataRecord flow) {
    int own = flow.rate();
    if (own != Sampling.UNSTATED) {
      return own;
    }
    long sampler = flow.has(Element.SAMPLER) ? flow.get(Element.SAMPLER) : NONE;
    Element meter = flow.isEgress() ? Element.OUT_INTERFACE : Element.INTERFACE;
    long port = knowsInterfaces && flow.has(meter) ? flow.get(meter) : NONE;
    var question = new Question(domain, template, sampler, port);
    if (!question.equals(lastQuestion)) {
      lastQuestion = question;
      lastAnswer = lookUp(domain, template, port, flow);
      if (lastAnswer == Sampling.UNSTATED
          && !hasBorrowedInDoubt
          && rates.get(anywhereAt(domain)) != null) {
        caveats.accept(
            domain.exporter()
                + ": some flows lie outside all that it states a rate for, or come from another process; if they are sampled, give --sampling N");
      }
    }
    return lastAnswer;
  }

  private int lookUp(Scope domain, int template, long port, DataRecord flow) {
    int rate = Sampling.UNSTATED;
    if (flow.has(Element.SAMPLER)) {
      rate = find(domain.with(flow.get(Element.SAMPLER)));
      // A sampler that is not described yet may have any rate, and 0 is often none at all.
      if (find(domain.with(ANY_SAMPLER)) != Sampling.UNSTATED) {
        return rate;
      }
    }
    if (rate == Sampling.UNSTATED && port != NONE) {
      rate = find(domain.with(FIRST_INTERFACE + port));
    }
    rate = rate == Sampling.UNSTATED ? find(domain.with(FIRST_TEMPLATE + template)) : rate;
    return rate == Sampling.UNSTATED ? find(domain) : rate;
  }

  /** In any domain, and from any port of that address. */
  private static Scope anywhereAt(Scope sender) {
    return sender.inRun(NONE).inAllDomains().with(ANY_SCOPE);
  }

  private void putInAllDomains(Scope scope, int rate) {
    Scope all = scope.inAllDomains();
    Scope domain = scope.wholeDomain();
    Lender last = lenders.get(all);
    boolean isContested =
        last != null
            && (last.isContested
                || (!last.domain.equals(domain) && !Objects.equals(rates.get(all), rate)));
    lenders.put(all, new Lender(domain, isContested));
    rates.put(scope, rate);
    rates.put(all, rate);
  }

  private int find(Scope scope) {
    Integer rate = rates.get(scope);
    if (rate != null) {
      return rate;
    }
    Lender lender = lenders.get(scope.inAllDomains());
    if (lender == null) {
      return Sampling.UNSTATED;
    }
    if (mayBeAnotherRouter(lender) && scope.id() != ANY_SAMPLER) {
      hasBorrowedInDoubt = true;
      return Sampling.UNSTATED;
    }
    return Objects.requireNonNullElse(rates.get(scope.inAllDomains()), Sampling.UNSTATED);
  }

  /** IPFIX has no uptime to tie domains together, so one with flows of its own lends no rate. */
  private boolean mayBeAnotherRouter(Lender lender) {
    return isPortShared
        || lender.isContested
        || (lender.domain.version() == Ipfix.VERSION
            && domainsWithFlows.get(lender.domain) != null);
  }
}
