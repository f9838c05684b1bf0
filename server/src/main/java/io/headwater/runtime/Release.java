package io.headwater.runtime;

/** The release that this build belongs to. */
public final class Release {
  /** Equals the version in pom.xml, which {@code MainTest} checks. */
  public static final String VERSION = "0.4.0";

  private Release() {}
}
