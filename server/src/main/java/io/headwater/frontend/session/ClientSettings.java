package io.headwater.frontend.session;

import io.headwater.frontend.topology.ClientProfile;
import io.headwater.keyspace.Topology;
import io.headwater.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * The identity of a connection, and what its client has selected. Its event loop changes it, and
 * any thread may read it.
 */
public final class ClientSettings {
  private final long id;
  private final Clock clock;
  private final long startNanos;
  private volatile boolean resp3;
  private volatile boolean readOnly;
  private volatile String name = "";
  private volatile String libraryName = "";
  private volatile String libraryVersion = "";
  private volatile ClientProfile profile = ClientProfile.DEFAULT;
  private volatile Topology knownTopology;
  private volatile long knownTopologyNanos;

  public ClientSettings(long id, Clock clock, Topology topology) {
    knownTopology = topology;
    this.id = id;
    this.clock = clock;
    startNanos = clock.getNanoTime();
    knownTopologyNanos = startNanos;
  }

  public long getId() {
    return id;
  }

  public long getStartNanos() {
    return startNanos;
  }

  /** Returns the topology that the connection was last sent, or else that at its start. */
  public Topology getKnownTopology() {
    return knownTopology;
  }

  /** Returns the time of {@link #getKnownTopology}. */
  public long getKnownTopologyNanos() {
    return knownTopologyNanos;
  }

  public void setKnownTopology(Topology topology) {
    knownTopologyNanos = clock.getNanoTime();
    knownTopology = topology;
  }

  public long getAgeSeconds() {
    return TimeUnit.NANOSECONDS.toSeconds(clock.getNanoTime() - startNanos);
  }

  public boolean isResp3() {
    return resp3;
  }

  public void setResp3(boolean resp3) {
    this.resp3 = resp3;
  }

  /** Returns whether followers may serve the connection's reads. */
  public boolean isReadOnly() {
    return readOnly;
  }

  public void setReadOnly(boolean readOnly) {
    this.readOnly = readOnly;
  }

  public String getName() {
    return name;
  }

  public void setName(String name) {
    this.name = name;
    profile = ClientProfile.detectProfile(name, libraryName);
  }

  public String getLibraryName() {
    return libraryName;
  }

  public void setLibraryName(String libraryName) {
    this.libraryName = libraryName;
    profile = ClientProfile.detectProfile(name, libraryName);
  }

  public String getLibraryVersion() {
    return libraryVersion;
  }

  public void setLibraryVersion(String libraryVersion) {
    this.libraryVersion = libraryVersion;
  }

  public ClientProfile getProfile() {
    return profile;
  }
}
