package io.headwater.cluster.operations;

import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.operations.DataOperations.KeyRequest;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.rpc.RemoteCalls;
import io.headwater.replication.KeyVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds one key's version at every site, through the links. */
public final class KeyLookup {
  /** This site is first. */
  public record Report(List<Entry> sites) {}

  /** {@code key} is null if {@code site} did not answer. */
  public record Entry(String site, @Nullable KeyVersion key) {}

  private static final Procedure<KeyRequest, KeyVersion> GET_KEY_VERSION =
      new Procedure<>("get_key_version", KeyRequest.class, KeyVersion.class);

  /** On a full link, a request waits behind the stream. A link that is down fails it at once. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final DataOperations localSite;
  private final RemoteCalls remoteCalls;

  /** Also answers other sites. */
  public KeyLookup(
      ControlContext context,
      MetadataGroup metadata,
      DataOperations localSite,
      RemoteCalls remoteCalls) {
    this.context = context;
    this.metadata = metadata;
    this.localSite = localSite;
    this.remoteCalls = remoteCalls;
    remoteCalls.registerProcedure(GET_KEY_VERSION, localSite::getKeyVersion);
  }

  /** Thread-safe. */
  public CompletableFuture<Report> lookUpKey(KeyRequest request) {
    return context.runOperation(
        () -> {
          List<CompletableFuture<Entry>> entries = new ArrayList<>();
          entries.add(
              localSite
                  .getKeyVersion(request)
                  .handle((key, _) -> new Entry(context.getSiteName(), key)));
          for (var site : metadata.getDirective().remoteSites()) {
            entries.add(
                remoteCalls
                    .callSite(site.name(), GET_KEY_VERSION, request, TIMEOUT)
                    .thenApply(key -> new Entry(site.name(), key.orElse(null))));
          }
          return CompletableFuture.allOf(entries.toArray(CompletableFuture<?>[]::new))
              .thenApply(
                  _ -> new Report(entries.stream().map(CompletableFuture::resultNow).toList()));
        });
  }
}
