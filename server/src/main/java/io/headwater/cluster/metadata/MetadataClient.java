package io.headwater.cluster.metadata;

import io.headwater.cluster.model.SiteLayout;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.Procedure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads and changes the site's metadata from any node, through the metadata leader. */
public final class MetadataClient {
  /** The argument of a compare-and-set; without a candidate, of a read. */
  public record Proposal(@Nullable SiteMetadata candidate) {}

  public static final Procedure<Proposal, SiteMetadata> PROPOSE =
      new Procedure<>(
          "propose_metadata", Proposal.class, SiteMetadata.class, Procedure.Effect.COMPARE_AND_SET);
  public static final Procedure<Proposal, SiteMetadata> READ =
      new Procedure<>("read_metadata", Proposal.class, SiteMetadata.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final MetadataGroup group;
  private final CallClient calls;

  public MetadataClient(MetadataGroup group, CallClient calls) {
    this.group = group;
    this.calls = calls;
  }

  /** Returns a document that includes every change committed before this call. */
  public CompletableFuture<SiteMetadata> readDocument() {
    return sendProposal(null);
  }

  /**
   * Commits {@code change} of the current document, repeatedly until it changes nothing, and
   * returns that document. So {@code change} must be idempotent, and a retry after a lost response
   * is harmless. It may throw to abort.
   */
  public CompletableFuture<SiteMetadata> updateDocument(UnaryOperator<SiteMetadata> change) {
    return readDocument().thenCompose(current -> applyChange(current, change));
  }

  private CompletableFuture<SiteMetadata> applyChange(
      SiteMetadata current, UnaryOperator<SiteMetadata> change) {
    SiteMetadata next = change.apply(current);
    if (next.equals(current) && current.revision() > 0) {
      return CompletableFuture.completedFuture(current);
    }
    return sendProposal(next.withRevision(current.revision() + 1))
        .thenCompose(result -> applyChange(result, change));
  }

  private CompletableFuture<SiteMetadata> sendProposal(@Nullable SiteMetadata candidate) {
    return calls
        .callLeaders(
            candidate == null ? READ : PROPOSE,
            new Proposal(candidate),
            List.of(SiteLayout.METADATA_GROUP_ID),
            TIMEOUT)
        .thenApply(
            results -> {
              SiteMetadata document = results.requireAll().getFirst();
              group.acceptDocument(document);
              return document;
            });
  }
}
