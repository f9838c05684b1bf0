package io.headwater.resp;

import io.headwater.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * The identity of a connection, and what its client has selected. Its event loop changes it, and
 * any thread may read it.
 */
final class ClientSettings {
  private final long id;
  private final Clock clock;
  private final long startNanos;
  private volatile boolean resp3;
  private volatile boolean readOnly;
  private volatile String name = "";
  private volatile String libraryName = "";
  private volatile String libraryVersion = "";
  private volatile ClientProfile profile = ClientProfile.DEFAULT;

  ClientSettings(long id, Clock clock) {
    this.id = id;
    this.clock = clock;
    startNanos = clock.getNanoTime();
  }

  long getId() {
    return id;
  }

  long getStartNanos() {
    return startNanos;
  }

  long getAgeSeconds() {
    return TimeUnit.NANOSECONDS.toSeconds(clock.getNanoTime() - startNanos);
  }

  boolean isResp3() {
    return resp3;
  }

  void setResp3(boolean resp3) {
    this.resp3 = resp3;
  }

  /** Returns whether followers may serve the connection's reads. */
  boolean isReadOnly() {
    return readOnly;
  }

  void setReadOnly(boolean readOnly) {
    this.readOnly = readOnly;
  }

  String getName() {
    return name;
  }

  void setName(String name) {
    this.name = name;
    profile = ClientProfile.detectProfile(name, libraryName);
  }

  String getLibraryName() {
    return libraryName;
  }

  void setLibraryName(String libraryName) {
    this.libraryName = libraryName;
    profile = ClientProfile.detectProfile(name, libraryName);
  }

  String getLibraryVersion() {
    return libraryVersion;
  }

  void setLibraryVersion(String libraryVersion) {
    this.libraryVersion = libraryVersion;
  }

  ClientProfile getProfile() {
    return profile;
  }
}
