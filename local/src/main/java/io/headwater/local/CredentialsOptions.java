package io.headwater.local;

import io.headwater.client.ClientOptions;
import io.headwater.client.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The credentials of a command that can use running sites instead of local ones. */
public final class CredentialsOptions {
  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      description = "The credentials file of a read-write user, for --site with TLS.")
  private @Nullable Path clientFile;

  @Option(
      names = "--admin-credentials",
      paramLabel = "FILE",
      description = "The credentials file of an admin user, for --admin with TLS.")
  private @Nullable Path adminFile;

  public boolean hasClientFile() {
    return clientFile != null;
  }

  public boolean hasAdminFile() {
    return adminFile != null;
  }

  /** Returns the default options, with TLS and the user of {@code --credentials} if it is set. */
  public ClientOptions loadClientOptions() throws IOException {
    return ClientOptions.DEFAULT.withCredentials(loadCredentials(clientFile));
  }

  /** Returns null without {@code --admin-credentials}. */
  public @Nullable Credentials loadAdminCredentials() throws IOException {
    return loadCredentials(adminFile);
  }

  private static @Nullable Credentials loadCredentials(@Nullable Path file) throws IOException {
    return file == null ? null : Credentials.loadCredentials(file);
  }
}
