package repmesh.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DocumentLinksTest {
  private static final Pattern PAGE_NAME = Pattern.compile("(docs|journal)/[\\w/-]+\\.md");
  private static final Parser MARKDOWN =
      Parser.builder().extensions(List.of(TablesExtension.create())).build();

  @Test
  void everyRelativeLinkInTheManualAndTheJournalLeadsToAFileAndAHeading() throws IOException {
    List<Path> pages;
    try (var top = Files.list(Path.of(".."));
        var docs = Files.walk(Path.of("../docs"));
        var journal = Files.walk(Path.of("../journal"));
        var checker = Files.list(Path.of("../lab/promises"))) {
      pages =
          Stream.of(top, docs, journal, checker)
              .flatMap(files -> files)
              .filter(DocumentLinksTest::isMarkdown)
              .toList();
    }
    var broken = new ArrayList<String>();
    for (Path page : pages) {
      brokenLinks(page).forEach(link -> broken.add(page + ": " + link));
    }

    assertThat(pages).contains(Path.of("../README.md"), Path.of("../docs/testing.md"));
    assertThat(broken).withFailMessage("Broken links:%n%s", String.join("\n", broken)).isEmpty();
  }

  @Test
  void everyPageThatCodeAConfigOrAScriptNamesExists() throws IOException {
    var named = new TreeMap<String, Path>();
    for (Path file : sources()) {
      Matcher page = PAGE_NAME.matcher(Files.readString(file, ISO_8859_1));
      page.results().forEach(match -> named.put(match.group(), file));
    }

    assertThat(named).containsKeys("docs/operating.md", "docs/protocol.md");
    named.forEach((page, file) -> assertThat(Path.of("..", page)).as("in %s", file).exists());
  }

  @Test
  void aMissingFileOrHeadingIsFound(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("b.md"), "# The `why` command, at last\n## Twice\n## Twice\n");
    String page =
        """
        # Here
        [a](#here) [b](b.md#the-why-command-at-last) [c](b.md#twice-1) [d](https://example.org/x)
        `[code](code.md)` [e](#gone) [f](gone.md) ![g](gone.png)

        | table |
        |---|
        | [h](b.md#twice-2) |
        """;

    assertThat(brokenLinks(Files.writeString(folder.resolve("a.md"), page)))
        .containsExactly("#gone", "gone.md", "gone.png", "b.md#twice-2");
  }

  static List<String> brokenLinks(Path page) throws IOException {
    var broken = new ArrayList<String>();
    for (String link : Outline.of(page).links) {
      URI uri = URI.create(link);
      if (!uri.isAbsolute() && !exists(page, uri)) {
        broken.add(link);
      }
    }
    return broken;
  }

  private static List<Path> sources() throws IOException {
    var folders = new ArrayList<Path>();
    Stream.of("deploy", "scripts", "model", "lab/promises")
        .forEach(name -> folders.add(Path.of("..", name)));
    try (var modules = Files.list(Path.of(".."))) {
      modules.map(module -> module.resolve("src")).filter(Files::isDirectory).forEach(folders::add);
    }
    var sources = new ArrayList<Path>();
    for (Path folder : folders) {
      try (var files = Files.walk(folder)) {
        files
            .filter(Files::isRegularFile)
            .filter(file -> !file.toString().endsWith(".pyc"))
            .forEach(sources::add);
      }
    }
    return sources;
  }

  private static boolean exists(Path page, URI link) throws IOException {
    Path target = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath());
    if (link.getFragment() != null && isMarkdown(target)) {
      return Outline.of(target).anchors.contains(link.getFragment());
    }
    return Files.exists(target);
  }

  private static boolean isMarkdown(Path file) {
    return file.toString().endsWith(".md") && Files.isRegularFile(file);
  }

  /** A page's links, and the anchors that GitHub gives its headings. */
  private static final class Outline extends AbstractVisitor {
    private final List<String> links = new ArrayList<>();
    private final List<String> anchors = new ArrayList<>();
    private final IdGenerator ids = IdGenerator.builder().build();

    static Outline of(Path page) throws IOException {
      var outline = new Outline();
      MARKDOWN.parse(Files.readString(page)).accept(outline);
      return outline;
    }

    @Override
    public void visit(Heading heading) {
      anchors.add(ids.generateId(TextContentRenderer.builder().build().render(heading).strip()));
      visitChildren(heading);
    }

    @Override
    public void visit(Link link) {
      links.add(link.getDestination());
      visitChildren(link);
    }

    @Override
    public void visit(Image image) {
      links.add(image.getDestination());
    }
  }
}
