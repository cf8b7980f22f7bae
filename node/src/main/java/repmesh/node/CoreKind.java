package repmesh.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Verifier;
import repmesh.node.config.Config;
import repmesh.node.net.Framing;
import repmesh.node.net.MeshFraming;
import repmesh.node.net.MessageLinks;
import repmesh.node.seam.Core;
import repmesh.node.store.StoreFormat;

/** All that differs between the cores, before one runs. */
record CoreKind(
    Framing framing,
    StoreFormat format,
    BiConsumer<Path, Key> tailCheck,
    Members members,
    BiFunction<CoreParts, Tap, Core> maker) {
  /** The members with which a start would begin. */
  interface Members {
    Directory atStart(Config config, Credentials own, Verifier verifier) throws IOException;
  }

  static CoreKind of(Config config) {
    if (config.core() == 2) {
      return new CoreKind(
          MessageLinks.FRAMING,
          StoreFormat.V8,
          SecondCore::checkTail,
          SecondCore::directoryAtStart,
          SecondCore::new);
    }
    return new CoreKind(
        new MeshFraming(),
        StoreFormat.V9,
        ThirdCore::checkTail,
        ThirdCore::directoryAtStart,
        ThirdCore::new);
  }
}
