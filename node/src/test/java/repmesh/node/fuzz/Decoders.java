package repmesh.node.fuzz;

import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.net.URI;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Roster;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Finds every record of the core that has a {@code read} and a {@code write}, new ones too. */
final class Decoders {
  static final List<Class<?>> RECORDS = find();
  static final Map<MessageType, Class<?>> MESSAGES = messages();

  private Decoders() {}

  /** Null if the frame is malformed, or of an unknown kind. */
  static @Nullable Message message(byte[] frame) {
    Class<?> type = MESSAGES.get(MessageType.of(frame));
    return type == null ? null : (Message) read(type, Arrays.copyOfRange(frame, 1, frame.length));
  }

  /** Null if the bytes are malformed. Any other failure is a finding. */
  static @Nullable Object read(Class<?> type, byte[] bytes) {
    try {
      return method(type, "read", ByteReader.class)
          .orElseThrow()
          .invoke(null, new ByteReader(bytes));
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof MalformedException) {
        return null;
      }
      throw new IllegalStateException(type + " fails on its input", e);
    }
  }

  static byte[] write(Object value) {
    var out = new ByteWriter();
    try {
      method(value.getClass(), "write", ByteWriter.class).orElseThrow().invoke(value, out);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(value.getClass() + " cannot be written", e);
    }
    return out.toBytes();
  }

  static Object construct(Class<?> type, Object[] fields) {
    try {
      var canonical =
          type.getDeclaredConstructor(
              Stream.of(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class[]::new));
      canonical.setAccessible(true);
      return canonical.newInstance(fields);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot make a " + type, e);
    }
  }

  private static Optional<Method> method(Class<?> type, String name, Class<?> parameter) {
    try {
      Method method = type.getDeclaredMethod(name, parameter);
      method.setAccessible(true);
      return Optional.of(method);
    } catch (NoSuchMethodException _) {
      return Optional.empty();
    }
  }

  private static List<Class<?>> find() {
    var code =
        Path.of(
            URI.create(
                MeshCore.class.getProtectionDomain().getCodeSource().getLocation().toString()));
    try (var jar = Files.isDirectory(code) ? null : FileSystems.newFileSystem(code)) {
      return recordsUnder(jar == null ? code : jar.getPath("/"));
    } catch (IOException | ClassNotFoundException e) {
      throw new LinkageError("cannot list the core's classes", e);
    }
  }

  private static List<Class<?>> recordsUnder(Path root) throws IOException, ClassNotFoundException {
    var records = new ArrayList<Class<?>>();
    try (var files = Files.find(root, 9, (file, _) -> file.toString().endsWith(".class"))) {
      for (Path file : files.sorted().toList()) {
        Class<?> type =
            Class.forName(
                root.relativize(file).toString().replace(".class", "").replace('/', '.'),
                false,
                Decoders.class.getClassLoader());
        // These two are read only as parts of a signed roster, which words their refusals.
        boolean isPart = type == Charter.class || type == Roster.class;
        if (type.isRecord()
            && !isPart
            && method(type, "read", ByteReader.class).isPresent()
            && method(type, "write", ByteWriter.class).isPresent()) {
          records.add(type);
        }
      }
    }
    return List.copyOf(records);
  }

  /** Only an instance tells its type, so each is made with nothing in it. */
  private static Map<MessageType, Class<?>> messages() {
    var messages = new EnumMap<MessageType, Class<?>>(MessageType.class);
    for (Class<?> type : RECORDS) {
      if (Message.class.isAssignableFrom(type)) {
        Object[] zeros =
            Stream.of(type.getRecordComponents())
                .map(field -> Array.get(Array.newInstance(field.getType(), 1), 0))
                .toArray();
        messages.put(((Message) construct(type, zeros)).type(), type);
      }
    }
    return messages;
  }
}
