package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import repmesh.lab.cluster.Namespace;

/**
 * Runs each test in another JVM, in a network namespace of its own, where it may change the
 * firewall and the routes. Only the test's method runs there: no callback, and no parameter.
 */
final class OwnNetwork implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> test,
      ExtensionContext context)
      throws IOException {
    invocation.skip();
    assumeTrue(Namespace.isAvailable(), "skipped: it needs nft, ip and `unshare -rn`");
    var names = List.of(test.getTargetClass().getName(), test.getExecutable().getName());
    Run run = Run.finish(Namespace.java(List.of(Run.QUICK_START), OwnNetwork.class, names).start());
    assertThat(run.status()).withFailMessage("%s%s", run.out(), run.err()).isZero();
  }

  public static void main(String[] names) throws ReflectiveOperationException {
    Class<?> type = Class.forName(names[0]);
    try {
      type.getDeclaredMethod(names[1]).invoke(type.getDeclaredConstructor().newInstance());
    } catch (InvocationTargetException e) {
      e.getTargetException().printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }
}
