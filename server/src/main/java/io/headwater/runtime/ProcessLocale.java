package io.headwater.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.util.Locale;

/**
 * Makes a process, including its libraries, independent of the host's locale. Java fixes the
 * encoding of arguments and file names before any code runs, so bin/headwater selects that.
 */
public final class ProcessLocale {
  private ProcessLocale() {}

  /** The first statement of every main method. {@code LocaleTest} checks that. */
  public static void setRootLocale() {
    Locale.setDefault(Locale.ROOT);
    System.setOut(new PrintStream(new FileOutputStream(FileDescriptor.out), true, UTF_8));
    System.setErr(new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8));
  }
}
