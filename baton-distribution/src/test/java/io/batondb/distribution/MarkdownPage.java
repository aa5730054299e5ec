package io.batondb.distribution;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;

/** The links and the anchors of one Markdown file. */
final class MarkdownPage extends AbstractVisitor {
  private final Path file;
  private final IdGenerator ids = IdGenerator.builder().build();
  private final Set<String> anchors = new HashSet<>();
  private final List<URI> links = new ArrayList<>();

  private MarkdownPage(Path file) {
    this.file = file;
  }

  static MarkdownPage readPage(Path file) {
    var page = new MarkdownPage(file);
    try {
      Parser.builder().build().parse(Files.readString(file)).accept(page);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return page;
  }

  @Override
  public void visit(Heading heading) {
    anchors.add(ids.generateId(TextContentRenderer.builder().build().render(heading)));
    visitChildren(heading);
  }

  @Override
  public void visit(Link link) {
    links.add(URI.create(link.getDestination()));
  }

  @Override
  public void visit(Image image) {
    links.add(URI.create(image.getDestination()));
  }

  /** Returns each relative link whose file or heading does not exist. */
  List<String> listDeadLinks() {
    return links.stream()
        .filter(link -> !link.isAbsolute() && !hasTarget(link))
        .map(link -> file.getFileName() + ": " + link)
        .toList();
  }

  private boolean hasTarget(URI link) {
    Path target = link.getPath().isEmpty() ? file : file.resolveSibling(link.getPath());
    return Files.exists(target)
        && (link.getFragment() == null || readPage(target).anchors.contains(link.getFragment()));
  }
}
