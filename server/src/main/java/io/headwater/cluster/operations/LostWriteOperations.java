package io.headwater.cluster.operations;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.binary.MalformedDataException;
import io.headwater.cluster.metadata.MetadataGroup;
import io.headwater.cluster.model.ControlContext;
import io.headwater.cluster.model.EpochRecord;
import io.headwater.cluster.model.OperationException;
import io.headwater.cluster.model.SiteMetadata;
import io.headwater.cluster.rpc.CallClient;
import io.headwater.cluster.rpc.CallResults;
import io.headwater.cluster.rpc.CallServer;
import io.headwater.cluster.rpc.Procedure;
import io.headwater.cluster.sites.SiteContext;
import io.headwater.record.Epochs;
import io.headwater.record.Version;
import io.headwater.replication.ReplicationControl;
import io.headwater.replication.ReplicationControl.WritePage;
import io.headwater.replication.lostwrites.ApplyResult;
import io.headwater.replication.lostwrites.DiscardResult;
import io.headwater.replication.lostwrites.OverwritePreview;
import io.headwater.replication.protocol.SinkMessage.OverwriteLimit;
import io.headwater.replication.protocol.SourceTime;
import io.headwater.replication.state.UnresolvedWrite;
import io.headwater.replication.state.WriteSelection;
import java.util.Base64;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code lost-writes} for the whole site. Methods behave like those of {@link SiteOperations}. */
public final class LostWriteOperations {
  /**
   * Some unresolved writes of one partition. A group can continue on the next page.
   *
   * @param nextCursor null after the last page, which is the only empty one
   */
  public record Page(List<UnresolvedWrite> writes, @Nullable String nextCursor) {}

  /**
   * {@code overwriteLimit} makes an overwrite keep every write that follows this preview's start.
   */
  public record Preview(@JsonUnwrapped OverwritePreview preview, String overwriteLimit) {}

  record ListRequest(UnresolvedWrite.Kind kind, WriteSelection selection, byte[] cursor) {}

  /** {@code startEpoch} is the site's promise at the start of the command. */
  record CheckRequest(long startEpoch, WriteSelection selection) {}

  /** {@code overwriteLimits} are by partition; null without {@code overwrite}, and from 0.4.0. */
  record ApplyRequest(
      long commandId,
      CheckRequest scope,
      boolean overwrite,
      @Nullable List<OverwriteLimit> overwriteLimits) {}

  record DiscardRequest(long commandId, CheckRequest scope) {}

  private static final Procedure<ListRequest, WritePage> LIST =
      new Procedure<>("list_unresolved_writes", ListRequest.class, WritePage.class);
  private static final Procedure<CheckRequest, Boolean> CHECK_CHANGE =
      new Procedure<>("check_lost_write_change", CheckRequest.class, Boolean.class);
  private static final Procedure<Boolean, Long> FIND_LAST_INCIDENT =
      new Procedure<>("find_last_incident", Boolean.class, Long.class);
  private static final Procedure<Boolean, OverwriteLimit> READ_OVERWRITE_LIMIT =
      new Procedure<>("read_overwrite_limit", Boolean.class, OverwriteLimit.class);
  private static final Procedure<WriteSelection, OverwritePreview> PREVIEW =
      new Procedure<>("preview_overwrite", WriteSelection.class, OverwritePreview.class);
  private static final Procedure<ApplyRequest, ApplyResult> APPLY =
      new Procedure<>(
          "apply_lost_write_groups",
          ApplyRequest.class,
          ApplyResult.class,
          Procedure.Effect.CANCELLABLE_MUTATION);
  private static final Procedure<DiscardRequest, DiscardResult> DISCARD =
      new Procedure<>(
          "discard_unresolved_writes",
          DiscardRequest.class,
          DiscardResult.class,
          Procedure.Effect.MUTATION);
  private static final Pattern CURSOR = Pattern.compile("([0-9]{1,5})-([0-9a-f]*)");

  private final ControlContext context;
  private final MetadataGroup metadata;
  private final CallClient calls;
  private final RepeatedWriteTransfer repeatedWrites;

  LostWriteOperations(SiteContext sites) {
    context = sites.control();
    metadata = sites.group();
    calls = sites.calls();
    repeatedWrites = new RepeatedWriteTransfer(sites);
  }

  static void registerHandlers(
      CallServer server,
      Supplier<SiteMetadata> documents,
      IntFunction<ReplicationControl> controls) {
    RepeatedWriteTransfer.registerHandlers(server, controls);
    server.registerProcedure(
        LIST,
        (partition, request) ->
            controls
                .apply(partition)
                .listUnresolvedWrites(request.kind, request.selection, request.cursor));
    server.registerProcedure(
        CHECK_CHANGE,
        (partition, scope) ->
            controls
                .apply(partition)
                .checkLostWriteChange(requireSameSource(scope, documents.get())));
    server.registerProcedure(
        FIND_LAST_INCIDENT, (partition, _) -> controls.apply(partition).findLastIncidentEpoch());
    server.registerProcedure(
        READ_OVERWRITE_LIMIT, (partition, _) -> controls.apply(partition).readOverwriteLimit());
    server.registerProcedure(
        PREVIEW, (partition, selection) -> controls.apply(partition).previewOverwrite(selection));
    server.registerProcedure(
        APPLY,
        (partition, request) ->
            controls
                .apply(partition)
                .applyLostWrites(
                    request.commandId,
                    requireSameSource(request.scope, documents.get()),
                    request.overwrite,
                    request.overwriteLimits == null
                        ? null
                        : request.overwriteLimits.get(partition)));
    server.registerProcedure(
        DISCARD,
        (partition, request) ->
            controls
                .apply(partition)
                .discardUnresolvedWrites(
                    request.commandId, requireSameSource(request.scope, documents.get())));
  }

  /**
   * Returns the selection of {@code scope}. A command that waits for the rejoin must not act on
   * writes that a later takeover has lost, which its operator has never seen.
   */
  private static WriteSelection requireSameSource(CheckRequest scope, SiteMetadata document) {
    long sourceCount =
        document.epochs().knownEpochs().stream()
            .filter(
                record ->
                    record.epoch() == scope.startEpoch
                        || (record.epoch() > scope.startEpoch && !record.withdrawn()))
            .map(EpochRecord::sourceSite)
            .distinct()
            .count();
    if (sourceCount > 1) {
      throw new OperationException(
          OperationException.Kind.REFUSED,
          "the source has changed since the command started; check `lost-writes list`, and repeat the command");
    }
    return scope.selection;
  }

  /** Returns the page at {@code cursor}; null is the first. */
  public CompletableFuture<Page> listWrites(
      UnresolvedWrite.Kind kind, WriteSelection selection, @Nullable String cursor) {
    return context.runOperation(
        () -> {
          Matcher matcher = CURSOR.matcher(cursor == null ? "0-" : cursor);
          if (!matcher.matches()
              || Integer.parseInt(matcher.group(1)) >= getPartitions().size()
              || matcher.group(2).length() % 2 != 0) {
            throw new OperationException(
                OperationException.Kind.INVALID_REQUEST,
                "cursor is not a next_cursor of this site");
          }
          return findNextPage(
              Integer.parseInt(matcher.group(1)),
              new ListRequest(kind, selection, HexFormat.of().parseHex(matcher.group(2))));
        });
  }

  /** See {@link ReplicationControl#applyLostWrites}. */
  public CompletableFuture<ApplyResult> applyWrites(WriteSelection selection, boolean overwrite) {
    return applyWrites(selection, overwrite, /* overwriteLimit= */ null);
  }

  /** {@code overwriteLimit} is that of a {@link Preview}, or null if the command starts now. */
  public CompletableFuture<ApplyResult> applyWrites(
      WriteSelection selection, boolean overwrite, @Nullable String overwriteLimit) {
    return sumOverPartitions(
        APPLY,
        selection,
        (commandId, scope) ->
            selectOverwriteLimits(overwrite, overwriteLimit)
                .thenCompose(
                    limits ->
                        prepareApply(selection, overwrite)
                            .thenApply(
                                selected ->
                                    new ApplyRequest(
                                        commandId,
                                        new CheckRequest(scope.startEpoch, selected),
                                        overwrite,
                                        limits))),
        ApplyResult::addResult);
  }

  /**
   * Every later step can take seconds, and a new leader repeats its request, so the limits are read
   * first and once.
   */
  private CompletableFuture<@Nullable List<OverwriteLimit>> selectOverwriteLimits(
      boolean overwrite, @Nullable String encoded) {
    if (!overwrite) {
      return CompletableFuture.completedFuture(null);
    }
    // A leader of release 0.4.0 would ignore the limits, so every leader is asked in any case.
    return readOverwriteLimits()
        .thenApply(current -> encoded == null ? current : decodeLimits(encoded));
  }

  private CompletableFuture<List<OverwriteLimit>> readOverwriteLimits() {
    return calls
        .awaitLeaders(READ_OVERWRITE_LIMIT, true, getPartitions())
        .thenApply(LostWriteOperations::requireUpgraded);
  }

  private static String encodeLimits(List<OverwriteLimit> limits) {
    var writer = new ByteWriter();
    writer.writeList(
        limits,
        (limit, output) -> {
          limit.position().writeTo(output);
          limit.time().writeTo(output);
        });
    return Base64.getEncoder().encodeToString(writer.toByteArray());
  }

  private List<OverwriteLimit> decodeLimits(String encoded) {
    List<OverwriteLimit> limits;
    try {
      limits =
          new ByteReader(Base64.getDecoder().decode(encoded))
              .readList(
                  input -> new OverwriteLimit(Version.readFrom(input), SourceTime.readFrom(input)));
    } catch (IllegalArgumentException | MalformedDataException _) {
      limits = List.of();
    }
    if (limits.size() != getPartitions().size()) {
      throw new OperationException(
          OperationException.Kind.INVALID_REQUEST,
          "overwrite_limit is not that of a preview of this site");
    }
    return limits;
  }

  private CompletableFuture<WriteSelection> prepareApply(
      WriteSelection selection, boolean overwrite) {
    return selectIncident(selection.withUpgradeEpoch(findUpgradeEpoch()), overwrite)
        .thenCompose(
            selected ->
                overwrite
                    ? repeatedWrites.copyRows(selected).thenApply(_ -> selected)
                    : CompletableFuture.completedFuture(selected));
  }

  /** A site that was upgraded in a cut learns only from its source how old the takeover is. */
  private long findUpgradeEpoch() {
    return metadata.getDocument().epochs().listActiveEpochs().stream()
        .filter(EpochRecord::legacy)
        .mapToLong(EpochRecord::epoch)
        .reduce(Epochs.NONE, Math::max);
  }

  /** Reads the limit first, because the scan of {@link #previewOverwrite} can take seconds. */
  public CompletableFuture<Preview> createPreview(WriteSelection selection) {
    return context.runOperation(
        () ->
            readOverwriteLimits()
                .thenCompose(
                    limits ->
                        previewOverwrite(selection)
                            .thenApply(preview -> new Preview(preview, encodeLimits(limits)))));
  }

  /** See {@link ReplicationControl#previewOverwrite}. */
  public CompletableFuture<OverwritePreview> previewOverwrite(WriteSelection selection) {
    return context.runOperation(
        () ->
            selectIncident(selection.withUpgradeEpoch(findUpgradeEpoch()), /* overwrite= */ true)
                .thenCompose(
                    selected ->
                        calls
                            .awaitLeaders(PREVIEW, selected, getPartitions())
                            .thenCombine(
                                repeatedWrites.mayLackRows(selected),
                                (results, mayLackRows) ->
                                    requireUpgraded(results).stream()
                                        .reduce(OverwritePreview::addPreview)
                                        .orElseThrow()
                                        .withMayRepeatWrites(mayLackRows))));
  }

  /** A partition that has not diverged in the site's last incident knows only an earlier one. */
  private CompletableFuture<WriteSelection> selectIncident(
      WriteSelection selection, boolean overwrite) {
    if (selection.epoch() != WriteSelection.NO_EPOCH) {
      return CompletableFuture.completedFuture(selection);
    }
    return calls
        .awaitLeaders(FIND_LAST_INCIDENT, true, getPartitions())
        .thenApply(
            results -> {
              // A leader of release 0.4.0 selects its own last incident, and keeps every conflict.
              Collection<Long> epochs =
                  !overwrite && results.lacksOnlyUnknownProcedures()
                      ? results.values().values()
                      : requireUpgraded(results);
              return selection.withLastIncidentEpoch(
                  epochs.stream().reduce(Epochs.NONE, Math::max));
            });
  }

  private static <R> List<R> requireUpgraded(CallResults<R> results) {
    if (results.lacksOnlyUnknownProcedures()) {
      throw new OperationException(
          OperationException.Kind.REFUSED,
          "some nodes of this site run an earlier release, which cannot tell what --overwrite replaces; upgrade them first");
    }
    return results.requireAll();
  }

  /** See {@link ReplicationControl#discardUnresolvedWrites}. */
  public CompletableFuture<DiscardResult> discardWrites(WriteSelection selection) {
    return sumOverPartitions(
        DISCARD,
        selection,
        (commandId, scope) ->
            CompletableFuture.completedFuture(new DiscardRequest(commandId, scope)),
        DiscardResult::addResult);
  }

  /** Starts {@code procedure} only if no partition would refuse {@code selection} now. */
  private <A, R> CompletableFuture<R> sumOverPartitions(
      Procedure<A, R> procedure,
      WriteSelection selection,
      BiFunction<Long, CheckRequest, CompletableFuture<A>> requestFactory,
      BinaryOperator<R> adder) {
    return context.runOperation(
        () -> {
          var scope = new CheckRequest(metadata.getDocument().epoch(), selection);
          long commandId = context.random().nextLong();
          return calls
              .awaitLeaders(CHECK_CHANGE, scope, getPartitions())
              .thenApply(CallResults::requireAll)
              .thenCompose(_ -> requestFactory.apply(commandId, scope))
              .thenCompose(request -> calls.awaitLeaders(procedure, request, getPartitions()))
              .thenApply(results -> sumResults(results, adder));
        });
  }

  private static <R> R sumResults(CallResults<R> results, BinaryOperator<R> adder) {
    try {
      return results.requireAll().stream().reduce(adder).orElseThrow();
    } catch (OperationException failure) {
      throw results.values().isEmpty()
          ? failure
          : new OperationException(
              failure.getKind(),
              "%s; %d other partitions have carried out the command"
                  .formatted(failure.getMessage(), results.values().size()));
    }
  }

  private CompletableFuture<Page> findNextPage(int partition, ListRequest request) {
    return calls
        .awaitLeaders(LIST, request, List.of(partition))
        .thenCompose(
            results -> {
              WritePage page = results.requireAll().getFirst();
              if (page.writes().isEmpty() && partition + 1 < getPartitions().size()) {
                return findNextPage(
                    partition + 1, new ListRequest(request.kind, request.selection, new byte[0]));
              }
              String nextCursor =
                  page.writes().isEmpty()
                      ? null
                      : partition + "-" + HexFormat.of().formatHex(page.cursor());
              return CompletableFuture.completedFuture(new Page(page.writes(), nextCursor));
            });
  }

  private List<Integer> getPartitions() {
    return metadata.getDocument().placement().getPartitions();
  }
}
