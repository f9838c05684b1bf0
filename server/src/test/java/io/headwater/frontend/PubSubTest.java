package io.headwater.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.headwater.config.ClientLimits;
import io.headwater.frontend.pubsub.Publication;
import io.headwater.frontend.pubsub.Subscriptions;
import io.headwater.keyspace.Failure;
import java.io.EOFException;
import java.io.IOException;
import java.util.Collections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of messages relative to writes, and their limits. */
class PubSubTest {
  private final TestServer server = new TestServer();
  private final WireClient publisher = server.connectClient();
  private final WireClient subscriber = server.connectClient();

  PubSubTest() throws IOException {
    subscriber.callCommand("SUBSCRIBE news");
  }

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void publishesOnlyAfterTheEarlierWritesOfAPipeline() throws IOException {
    server.service.holding = true;
    publisher.sendCommands("SET a 1", "PUBLISH news second");
    MemoryService.Submission write = server.service.takeSubmission();
    server.connectClient().callCommand("PUBLISH news first");
    server.service.completeSubmission(write);

    assertThat(subscriber.readReplies(2))
        .containsExactly("*[$message, $news, $first]", "*[$message, $news, $second]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MULTI; SET a 1; PUBLISH news lost; EXEC",
        "EVAL redis.call('publish','news','lost') 1 a"
      })
  void publishesNothingForAWriteThatFails(String commands) throws IOException {
    server.service.holding = true;
    publisher.sendCommands(commands.split("; "));
    MemoryService.Submission write = server.service.takeSubmission();
    server.service.executeWithoutEffect(write);
    write.operation().onFailure(Failure.DISK_FULL);
    publisher.sendCommands("PUBLISH news next");

    assertThat(subscriber.readReply().getTexts()).endsWith("next");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesTheMessagesOfTransactionsInRequestOrder(boolean reset) throws IOException {
    server.service.holding = true;
    publisher.sendCommands(
        "MULTI", "SET a 1", "PUBLISH news 1", "EXEC", "MULTI", "PUBLISH news 2", "EXEC");
    MemoryService.Submission first = server.service.takeSubmission();
    publisher.sendCommands("EVAL redis.call('publish','news','3') 1 b");
    server.service.completeSubmission(server.service.takeSubmission());
    if (reset) {
      server
          .connectClient()
          .callCommand("CLIENT KILL ADDR 127.0.0.1:" + publisher.socket.getLocalPort());
    }
    server.service.completeSubmission(first);

    assertThat(subscriber.readReplies(3))
        .containsExactly(
            "*[$message, $news, $1]", "*[$message, $news, $2]", "*[$message, $news, $3]");
  }

  @Test
  void publishesAPlainMessageAfterThatOfAnEarlierTransaction() throws IOException {
    publisher.sendCommands("MULTI", "PUBLISH news 1", "EXEC", "PUBLISH news 2");

    assertThat(subscriber.readReplies(2))
        .containsExactly("*[$message, $news, $1]", "*[$message, $news, $2]");
  }

  @Test
  void evaluatesTheQueriesOfATransactionAtExec() throws IOException {
    publisher.callCommands("MULTI", "PUBSUB NUMSUB news", "PUBLISH news 1");
    server.connectClient().callCommand("SUBSCRIBE news");

    assertThat(publisher.callCommand("EXEC")).hasToString("*[*[$news, :2], :2]");
  }

  @Test
  void leaderChangeEndsOnlyTheShardSubscriptionsOfIoredis() throws IOException {
    String setName = "CLIENT SETNAME ioredis-cluster(ssubscriber)";
    WireClient ioredis = server.connectClient();
    ioredis.callCommands(setName, "SSUBSCRIBE a");
    subscriber.callCommand("SSUBSCRIBE a");
    publisher.callCommand("SPUBLISH a 1");
    assertThat(ioredis.readReply()).hasToString("*[$smessage, $a, $1]");

    server.setLeaders(false, _ -> 1);
    publisher.callCommand("SPUBLISH a 2");

    assertThatThrownBy(ioredis::readReply).isInstanceOf(EOFException.class);
    assertThat(subscriber.readReplies(2)).endsWith("*[$smessage, $a, $2]");
    assertThat(server.connectClient().callCommands(setName, "SSUBSCRIBE a"))
        .endsWith("-MOVED 15495 127.0.0.1:1");
  }

  @Test
  void sendsNoMessageAfterTheLastConfirmation() throws IOException {
    publisher.sendCommands(Collections.nCopies(3000, "PUBLISH news 1").toArray(String[]::new));
    subscriber.readReply();
    subscriber.sendCommands("UNSUBSCRIBE");
    WireClient.Reply reply = subscriber.readReply();
    while (reply.getTexts().contains("message")) {
      reply = subscriber.readReply();
    }
    publisher.readReplies(3000);

    assertThat(reply).hasToString("*[$unsubscribe, $news, :0]");
    assertThat(subscriber.callCommand("PING")).hasToString("+PONG");
  }

  @Test
  void closesASubscriberThatDoesNotRead() throws IOException {
    String command = "PUBLISH news " + "x".repeat(Publication.MAX_PAYLOAD_BYTES);
    for (int count = 0;
        count < 4 * Subscriptions.MAX_BACKLOG_BYTES / Publication.MAX_PAYLOAD_BYTES;
        count++) {
      publisher.callCommand(command);
    }

    await()
        .until(
            () -> server.metrics.getConnectionCount() == 1 && server.metrics.getMemoryBytes() == 0);
    await().until(() -> publisher.callCommand("PUBSUB CHANNELS").elements().isEmpty());
  }

  @Test
  void keepsASmallBacklogWhileOtherClientsHoldHalfOfTheMemory() throws IOException {
    ClientLimits limits = server.server.state.node.limits();
    server.metrics.openAccount(limits).chargeBytes(limits.totalMemoryBytes() / 2);
    String command = "PUBLISH news " + "x".repeat(10_000);
    // Its own event loop queues both messages before it sends one.
    publisher.callCommands("HELLO 3", "SUBSCRIBE news");

    publisher.sendCommands("MULTI", command, command, "EXEC");

    assertThat(publisher.readReplies(6)).filteredOn(reply -> reply.contains("xxx")).hasSize(2);
  }

  @Test
  void refusesOversizedNamesAndMessages() throws IOException {
    assertThat(
            publisher.callCommands(
                "PUBLISH news " + "x".repeat(Publication.MAX_PAYLOAD_BYTES + 1),
                "SUBSCRIBE a " + "x".repeat(4097),
                "PSUBSCRIBE " + "x".repeat(1025),
                "PING"))
        .containsExactly(
            "-ERR message of 1048577 bytes exceeds the limit of 1048576 bytes",
            "-ERR channel of 4097 bytes exceeds the limit of 4096 bytes",
            "-ERR pattern of 1025 bytes exceeds the limit of 1024 bytes",
            "+PONG");
  }
}
