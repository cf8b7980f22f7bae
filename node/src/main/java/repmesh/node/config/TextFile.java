package repmesh.node.config;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.function.Function;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.RefusedException;

/** Reads and writes whole files. Every failure is a {@link ConfigException} that names the file. */
public final class TextFile {
  /** Windows and spreadsheets start a file with it. */
  private static final String BYTE_ORDER_MARK = "^\uFEFF";

  private TextFile() {}

  /** Reads a file that holds {@code what}, such as "roster". */
  public static <T> T read(String what, Path file, Function<String, T> parse) {
    return readExactly(what, file, text -> parse.apply(text.replaceFirst(BYTE_ORDER_MARK, "")));
  }

  /** The same, for a file of which every byte is signed. */
  public static <T> T readExactly(String what, Path file, Function<String, T> parse) {
    try {
      return parse.apply(Files.readString(file));
    } catch (IOException e) {
      throw failure("read the " + what, file, e);
    } catch (ConfigException | MalformedException | RefusedException e) {
      throw new ConfigException(file + ": " + e.getMessage());
    }
  }

  /** Reads a file that none but its owner may have access to. */
  static <T> T readSecret(String what, Path file, Function<String, T> parse) {
    try {
      if (!PosixFilePermissions.toString(Files.getPosixFilePermissions(file)).endsWith("------")) {
        throw new ConfigException(
            "the %s %s is open to other users; run: chmod 600 %s".formatted(what, file, file));
      }
      if (!Files.isReadable(file)) {
        throw new ConfigException(
            "the %s %s belongs to %s; be that user, or run: chown %s %s"
                .formatted(
                    what, file, Files.getOwner(file), System.getProperty("user.name"), file));
      }
    } catch (IOException e) {
      throw failure("read the " + what, file, e);
    }
    return read(what, file, parse);
  }

  /** Replaces a file atomically, so that a loss of power leaves the old text or the new. */
  public static void replace(String what, Path file, String text) {
    Path next = temporaryOf(file);
    try {
      Files.writeString(next, text, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw failure("write the " + what, file, e);
    }
  }

  /** As {@link #replace}, for a file that an operator has named, perhaps by a slip. */
  public static void replaceOutput(String what, Path file, String text) {
    Path target = checkedOutput(what, file);
    var _ = checkedOutput(what, temporaryOf(target));
    replace(what, target, text);
  }

  private static Path temporaryOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".new");
  }

  /** The file behind any links. Throws unless it may be overwritten. */
  private static Path checkedOutput(String what, Path file) {
    if (!Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      return file;
    }
    try {
      if (!Files.isRegularFile(file)) {
        throw new IOException("it is not a plain file; choose another name");
      }
      try (InputStream in = Files.newInputStream(file)) {
        if (new String(in.readNBytes(4_096), StandardCharsets.US_ASCII)
            .lines()
            .anyMatch(line -> line.matches("\\W*-BEGIN .*PRIVATE KEY-----.*"))) {
          throw new IOException("it holds a private key; choose another name");
        }
      }
      return file.toRealPath();
    } catch (IOException e) {
      throw failure("write the " + what, file, e);
    }
  }

  /** Writes a new file that only its owner can read. */
  static void createSecret(String what, Path file, String text) {
    try {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.writeString(file, text, WRITE, SYNC);
    } catch (IOException e) {
      throw failure("write the " + what, file, e);
    }
  }

  /** Such as "cannot write the list FILE: permission denied". */
  public static ConfigException failure(String action, Path file, IOException cause) {
    String reason =
        switch (cause) {
          case NoSuchFileException _ -> "no such file or folder";
          case AccessDeniedException _ -> "permission denied";
          case FileAlreadyExistsException _ ->
              "it exists already; remove it or choose another name";
          case CharacterCodingException _ -> "it is not UTF-8 text";
          default -> cause.getMessage();
        };
    return new ConfigException("cannot %s %s: %s".formatted(action, file, reason));
  }
}
