package repmesh.testing;

import java.lang.reflect.Method;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Runs a test of a {@link KnownBug}. JUnit Pioneer's equivalent leaves out parameterized tests. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    run(test, call);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    run(test, call);
  }

  private static void run(Invocation<Void> test, ReflectiveInvocationContext<Method> call)
      throws Throwable {
    KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
    List<String> cases = List.of(bug.cases());
    if (!cases.isEmpty() && !cases.contains(String.valueOf(call.getArguments().getFirst()))) {
      test.proceed();
      return;
    }
    try {
      test.proceed();
    } catch (AssertionError expected) {
      throw new TestAbortedException("Known bug " + bug.value() + ": " + expected, expected);
    }
    throw new AssertionError(
        "This test of known bug " + bug.value() + " passes. If the bug is fixed, remove its mark.");
  }
}
