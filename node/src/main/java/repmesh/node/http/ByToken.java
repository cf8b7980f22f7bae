package repmesh.node.http;

import java.util.function.Supplier;

/** One of a thing for read tokens, and one for the rest, so that readers crowd out no sensor. */
public record ByToken<T>(T readers, T reporters) {
  public static <T> ByToken<T> each(Supplier<T> make) {
    return new ByToken<>(make.get(), make.get());
  }

  public T of(Request request) {
    return request.mayReport() ? reporters : readers;
  }
}
