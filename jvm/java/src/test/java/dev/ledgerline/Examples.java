package dev.ledgerline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/** The examples in the documents, to be run as they are written. */
public final class Examples {
  private Examples() {}

  /** The blocks of one language in a page of docs/. */
  public static List<String> blocks(String page, String language) throws IOException {
    String text =
        Files.readString(Path.of(System.getProperty("ledgerline.repository"), "docs", page));
    Matcher matcher = Pattern.compile("(?ms)^```" + language + "\n(.*?)^```").matcher(text);
    List<String> blocks = matcher.results().map(it -> it.group(1)).toList();
    assertThat(blocks).isNotEmpty();
    return blocks;
  }

  /** Runs a whole program in a folder, and gives what it printed. */
  public static String run(String program, Path folder) throws Exception {
    Path source = Files.writeString(folder.resolve("Example.java"), program);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", source.toString()))
        .isZero();
    String classes = folder + File.pathSeparator + System.getProperty("java.class.path");
    Process process = Fixtures.java("-cp", classes, "Example").directory(folder.toFile()).start();
    try {
      String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(printed).isZero();
      return printed;
    } finally {
      process.destroyForcibly();
    }
  }
}
