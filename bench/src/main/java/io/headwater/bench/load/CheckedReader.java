package io.headwater.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.headwater.bench.recording.LoadRecording;
import io.headwater.client.Reply;
import io.headwater.workload.GameData;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads keys at one site and checks each answer. It must be a version that was issued, and none
 * below a version that the site had acknowledged or returned before the read was sent.
 */
final class CheckedReader {
  private final int siteIndex;
  private final BiConsumer<byte[][], Consumer<Reply>> sender;
  private final GameData data;
  private final RunClock clock;
  private final LoadRecording recording;

  CheckedReader(
      int siteIndex,
      BiConsumer<byte[][], Consumer<Reply>> sender,
      GameData data,
      RunClock clock,
      LoadRecording recording) {
    this.siteIndex = siteIndex;
    this.sender = sender;
    this.data = data;
    this.clock = clock;
    this.recording = recording;
  }

  int getSiteIndex() {
    return siteIndex;
  }

  /** Passes to {@code callback} whether the site gave a correct answer. */
  void readKey(KeyHistory history, Consumer<Boolean> callback) {
    int minVersion = history.getMinVersion(siteIndex);
    sender.accept(
        history.kind.buildRead(data, history.id),
        reply -> callback.accept(checkReply(history, minVersion, reply)));
  }

  private boolean checkReply(KeyHistory history, int minVersion, Reply reply) {
    String site = recording.sites().get(siteIndex).name();
    if (!reply.isSuccess()) {
      recording.recordFailedAttempt("read at " + site, reply);
      return false;
    }
    long hash = ValueHashes.hashReply(reply.value());
    int version = history.findVersion(hash, minVersion);
    if (version == KeyHistory.NO_VERSION) {
      recording
          .wrongAnswers()
          .recordError(
              "%s at %.3f s: %s is %s, expected a version from %d to %d"
                  .formatted(
                      site,
                      clock.getSeconds(),
                      new String(history.kind.buildKey(data, history.id), US_ASCII),
                      describeValue(history, hash),
                      minVersion,
                      history.getLatestVersion()));
      return false;
    }
    history.raiseMinVersion(siteIndex, version);
    return true;
  }

  static String describeValue(KeyHistory history, long hash) {
    if (hash == ValueHashes.ABSENT) {
      return "absent";
    }
    int version = history.findVersion(hash, 0);
    return version == KeyHistory.NO_VERSION
        ? "a value that was never written"
        : "at version " + version;
  }
}
