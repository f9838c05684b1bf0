package io.headwater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;

/**
 * Checks the relative links of Markdown files, and the paths of pages that other files cite in
 * comments and messages. It does not fetch URLs.
 */
final class LinkChecker {
  private static final Parser PARSER =
      Parser.builder().extensions(List.of(TablesExtension.create())).build();
  private static final Pattern CITED_PATH =
      Pattern.compile("\\b(docs|journal)/[\\w./-]+\\.md(#[\\w-]+)?");
  private static final Pattern EXCLUDED_NAME =
      Pattern.compile("target|dist|node_modules|\\.(?!ci$).*");

  private final Path rootDirectory;
  private final Map<Path, Page> pages = new HashMap<>();

  LinkChecker(Path rootDirectory) {
    this.rootDirectory = rootDirectory;
  }

  /** Returns {@code FILE: DESTINATION} for each destination whose file or heading is missing. */
  List<String> findBrokenLinks() throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (Path file : listFiles(rootDirectory)) {
      boolean isMarkdown = file.toString().endsWith(".md");
      for (String destination : isMarkdown ? getPage(file).destinations : findCitedPaths(file)) {
        String[] parts = destination.split("#", 2);
        Path target =
            !isMarkdown
                ? rootDirectory.resolve(parts[0])
                : parts[0].isEmpty() ? file : file.resolveSibling(parts[0]).normalize();
        if (!Files.exists(target) || (parts.length == 2 && !hasAnchor(target, parts[1]))) {
          brokenLinks.add(rootDirectory.relativize(file) + ": " + destination);
        }
      }
    }
    return brokenLinks;
  }

  private boolean hasAnchor(Path file, String anchor) throws IOException {
    return Files.isRegularFile(file) && getPage(file).anchors.contains(anchor);
  }

  private Page getPage(Path file) throws IOException {
    Page page = pages.get(file);
    if (page == null) {
      page = new Page();
      PARSER.parse(Files.readString(file)).accept(page);
      pages.put(file, page);
    }
    return page;
  }

  private static List<String> findCitedPaths(Path file) throws IOException {
    // Unlike readString, the constructor accepts binary files.
    var text = new String(Files.readAllBytes(file), UTF_8);
    return CITED_PATH.matcher(text).results().map(MatchResult::group).toList();
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> children = Files.list(directory)) {
      for (Path child : children.sorted().toList()) {
        if (!EXCLUDED_NAME.matcher(child.getFileName().toString()).matches()) {
          files.addAll(Files.isDirectory(child) ? listFiles(child) : List.of(child));
        }
      }
    }
    return files;
  }

  /** Collects a page's relative link destinations, and the anchors that GitHub gives it. */
  private static final class Page extends AbstractVisitor {
    final List<String> destinations = new ArrayList<>();
    final Set<String> anchors = new HashSet<>();
    private final StringBuilder headingText = new StringBuilder();

    @Override
    public void visit(Link link) {
      addDestination(link, link.getDestination());
    }

    @Override
    public void visit(Image image) {
      addDestination(image, image.getDestination());
    }

    @Override
    public void visit(Text text) {
      headingText.append(text.getLiteral());
    }

    @Override
    public void visit(Code code) {
      headingText.append(code.getLiteral());
    }

    @Override
    public void visit(Heading heading) {
      headingText.setLength(0);
      visitChildren(heading);
      String slug =
          headingText
              .toString()
              .toLowerCase(Locale.ROOT)
              .replaceAll("[^\\p{L}\\p{N}_ -]", "")
              .replace(' ', '-');
      String anchor = slug;
      for (int suffix = 1; !anchors.add(anchor); suffix++) {
        anchor = slug + "-" + suffix;
      }
    }

    private void addDestination(Node node, String destination) {
      if (!destination.matches("[a-z]+:.*")) {
        destinations.add(destination);
      }
      visitChildren(node);
    }
  }
}
