package io.headwater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DocumentationLinkTest {
  @Test
  void repositoryHasNoBrokenLink() throws IOException {
    assertThat(String.join("\n", new LinkChecker(Path.of("..")).findBrokenLinks())).isEmpty();
  }

  @Test
  void reportsMissingFilesAndHeadings(@TempDir Path rootDirectory) throws IOException {
    Path docsDirectory = Files.createDirectory(rootDirectory.resolve("docs"));
    Files.writeString(
        docsDirectory.resolve("page.md"),
        """
        # The `sink add` command, again
        ## Limits
        ## Limits
        [valid](#limits-1) [third heading](#limits-2) [valid](../README.md) ![image](image.png)
        ```sh
        # Comment
        echo '[code](absent.md)'
        ```
        """);
    // The concatenation hides these paths from the check of the repository.
    String pagePath = "docs/" + "page.md";
    String absentPath = "journal/" + "absent.md";
    Files.writeString(
        rootDirectory.resolve("README.md"),
        """
        | Page |
        |---|
        | [valid](%1$s#the-sink-add-command-again) [comment](%1$s#comment) |

        [directory](docs) [URL](https://example.com/absent.md) [file](absent.md)
        """
            .formatted(pagePath));
    Files.writeString(
        rootDirectory.resolve("Main.java"),
        "// See %1$s#limits, %1$s#absent and %2$s.".formatted(pagePath, absentPath));

    assertThat(new LinkChecker(rootDirectory).findBrokenLinks())
        .containsExactly(
            "Main.java: " + pagePath + "#absent",
            "Main.java: " + absentPath,
            "README.md: " + pagePath + "#comment",
            "README.md: absent.md",
            pagePath + ": #limits-2",
            pagePath + ": image.png");
  }
}
