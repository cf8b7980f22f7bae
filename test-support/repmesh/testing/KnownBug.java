package repmesh.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. It runs, and is expected to fail an assertion. Once it
 * passes it fails the build, so the mark comes off with the fix.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's id in the README's known issues. */
  String value();

  /** Of a parameterized test, the first arguments of the cases that fail. By default all do. */
  String[] cases() default {};
}
