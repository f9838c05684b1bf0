package io.headwater.bench.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.headwater.bench.recording.LoadRecording;
import io.headwater.client.ClusterClient;
import io.headwater.client.Reply;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;

/**
 * Writes versions of keys so that a correct store never takes a key to an older version.
 *
 * <p>The writes of one key are pipelined, but only ever to one node at a time. A failed write is
 * retried with the key's latest version, which supersedes it.
 *
 * <p>A write that timed out could take effect after one on a newer connection. Its key's writes
 * therefore fail without being sent until the node has closed the old connection. A silent node
 * that has lost all of its leaders is not awaited: it redirects what it reads later.
 */
final class OrderedWriter {
  private static final long RETRY_DELAY_MILLIS = 10;

  /** Receives the result of each write once. */
  interface Listener {
    void onWriteCompleted(int version, boolean succeeded);
  }

  private final ClusterClient client;
  private final EventLoop eventLoop;
  private final KeyTable keys;
  private final LoadRecording recording;

  private boolean retryEnabled = true;
  private int timedOutWriteCount;

  OrderedWriter(ClusterClient client, EventLoop eventLoop, KeyTable keys, LoadRecording recording) {
    this.client = client;
    this.eventLoop = eventLoop;
    this.keys = keys;
    this.recording = recording;
  }

  void writeNextVersion(KeyHistory history, Listener listener) {
    byte[][] command = keys.issueNextVersion(history);
    new PendingWrite(history, command, listener).sendCommand();
  }

  /** Returns the number of writes that timed out and that a node may still execute. */
  int getTimedOutWriteCount() {
    return timedOutWriteCount;
  }

  /** Makes every unfinished write fail at its next error. */
  void disableRetries() {
    retryEnabled = false;
  }

  /** Separate from {@link PendingWrite}, so that an open connection does not retain commands. */
  private final class TimeoutCounter implements ClusterClient.TimeoutListener {
    private final KeyHistory history;

    TimeoutCounter(KeyHistory history) {
      this.history = history;
    }

    @Override
    public void onTimeout() {
      history.timedOutWriteCount++;
      timedOutWriteCount++;
    }

    @Override
    public void onConnectionClosed() {
      history.timedOutWriteCount--;
      timedOutWriteCount--;
    }
  }

  private final class PendingWrite {
    private final KeyHistory history;
    private final int version;
    private final Listener listener;
    private int retryCount;

    /** Kept, because generating it for each retry would delay the other requests. */
    private byte[][] command;

    private int commandVersion;

    PendingWrite(KeyHistory history, byte[][] command, Listener listener) {
      this.command = command;
      this.history = history;
      this.listener = listener;
      version = history.getLatestVersion();
      commandVersion = version;
    }

    void sendCommand() {
      if (history.timedOutWriteCount > 0) {
        listener.onWriteCompleted(version, false);
        return;
      }
      InetSocketAddress leader = client.selectLeader(command[1]);
      if (history.writesInFlight > 0 && !leader.equals(history.writeNode)) {
        scheduleRetry();
        return;
      }

      history.writeNode = leader;
      history.writesInFlight++;
      client.sendToNode(leader, command, this::handleReply, new TimeoutCounter(history));
    }

    private void handleReply(Reply reply) {
      history.writesInFlight--;
      if (reply.isSuccess()) {
        history.raiseMinVersion(KeyHistory.SOURCE_INDEX, commandVersion);
        listener.onWriteCompleted(version, true);
        return;
      }
      if (!reply.error().startsWith("MOVED")) {
        recording.recordFailedAttempt("write", reply);
      }
      scheduleRetry();
    }

    private void scheduleRetry() {
      long delayMillis = retryCount++ == 0 ? 0 : RETRY_DELAY_MILLIS;
      var _ = eventLoop.schedule(this::retryWrite, delayMillis, MILLISECONDS);
    }

    private void retryWrite() {
      int baseVersion = history.getMinVersion(KeyHistory.SOURCE_INDEX);
      if (baseVersion >= version || !retryEnabled) {
        listener.onWriteCompleted(version, baseVersion >= version);
        return;
      }
      if (commandVersion != history.getLatestVersion()) {
        commandVersion = history.getLatestVersion();
        command = history.kind.buildWrite(keys.getData(), history.id, baseVersion, commandVersion);
      }
      sendCommand();
    }
  }
}
