package io.headwater.cli.system;

import static io.headwater.cli.system.TestDeployment.SOURCE;
import static io.headwater.cli.system.TestDeployment.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.headwater.client.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Runs random purchases, trades and exchanges with the scripts, key names and settings of
 * docs/using/recipes.md. Every command goes to a random site and is repeated at random later times,
 * while the source crashes, is cut off and is replaced.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class RecipeConservationTest {
  private static final List<String> SITES = List.of(SOURCE, "site-b", "site-c");
  private static final List<String> PLAYERS = List.of("p1", "p2", "p3", "p4");
  private static final List<String> ITEMS = List.of("sword", "shield", "bow");
  private static final int INITIAL_GOLD = 600;
  private static final int OPERATIONS_PER_ROUND = 12;
  private static final int REPEATS_PER_ROUND = 30;

  /** The application's logic for one purchase, trade or exchange. */
  private interface Operation {
    /** Returns the commands that lack a reply and may be sent now; none once it has finished. */
    List<List<String>> listNextCommands();
  }

  private record Request(List<String> command, CompletableFuture<Reply> reply) {}

  private record Purchase(List<String> command, String player, String item, int price) {}

  /** One direction of a trade or an exchange. */
  private record Transfer(String sender, String receiver, String item, String id, String terms) {}

  @RegisterExtension final TestDeployment deployment = new TestDeployment();

  private final Random random = new Random(613);
  private final String page = Files.readString(RecipesTest.PAGE);
  private final List<Operation> operations = new ArrayList<>();
  private final List<Purchase> purchases = new ArrayList<>();
  private final List<List<Transfer>> trades = new ArrayList<>();
  private final List<List<String>> sentCommands = new ArrayList<>();

  /** The first successful reply to each command. */
  private final Map<List<String>, String> replies = new HashMap<>();

  RecipeConservationTest() throws IOException {}

  @Test
  void itemsAndGoldAreConservedAndEveryReplyIsFinal() throws IOException {
    deployment.start(
        3, 1, findGroup("(?m)^\\$ bin/headwater local up (.*)$").replace("'", "").split(" ", -1));
    SiteClient source = deployment.getClient(SOURCE);
    for (String player : PLAYERS) {
      source.sendCommand("SET", "{" + player + "}:gold", "" + INITIAL_GOLD).join().getText();
    }
    assertThat(source.sendCommand("WAIT", "2", "0").join().getLong()).isEqualTo(2);

    runRounds(4);
    runRoundDuring("node", "kill", "site-a-1");
    deployment.runLocal("node", "start", "site-a-1");
    runRounds(4);
    runRoundDuring("link", "cut", "--site=site-a");
    deployment.runAdmin("site-b", "promote", "--yes").assertSuccess();
    runRounds(6);
    runRoundDuring("node", "kill", "site-b-1");
    deployment.runLocal("node", "start", "site-b-1");
    deployment.runLocal("link", "heal");
    runRounds(3);
    awaitCondition().until(() -> !checkReplies(sendNextCommands()));

    assertConservation(deployment.getClient("site-b"));
    assertThat(replies.values())
        .contains("paid", "too little gold", "sent", "not owned", "received");
    assertThat(trades)
        .anyMatch(trade -> trade.size() == 2 && trade.stream().allMatch(this::isSent));
    assertThat(trades)
        .anyMatch(trade -> trade.size() == 2 && isSent(trade.get(0)) != isSent(trade.get(1)));
  }

  private void assertConservation(SiteClient site) {
    Map<String, Integer> expectedCounts = new HashMap<>();
    Map<String, Integer> spentGold = new HashMap<>();
    for (Purchase purchase : purchases) {
      if (replies.get(purchase.command).equals("paid")) {
        spentGold.merge(purchase.player, purchase.price, Integer::sum);
        expectedCounts.merge(purchase.player + purchase.item, 1, Integer::sum);
      }
    }
    for (List<Transfer> trade : trades) {
      if (trade.stream().allMatch(this::isSent)) {
        for (Transfer transfer : trade) {
          expectedCounts.merge(transfer.sender + transfer.item, -1, Integer::sum);
          expectedCounts.merge(transfer.receiver + transfer.item, 1, Integer::sum);
        }
      }
    }
    for (String player : PLAYERS) {
      assertThat(Integer.parseInt(site.readValue("{" + player + "}:gold")))
          .as("gold of %s", player)
          .isNotNegative()
          .isEqualTo(INITIAL_GOLD - spentGold.getOrDefault(player, 0));
      assertThat(site.sendCommand("HLEN", "trade:{" + player + "}:outbox").join().getLong())
          .isZero();
      for (String item : ITEMS) {
        String count = site.sendCommand("HGET", "{" + player + "}:items", item).join().getText();
        assertThat(count == null ? 0 : Integer.parseInt(count))
            .as("%s of %s", item, player)
            .isEqualTo(expectedCounts.getOrDefault(player + item, 0));
      }
    }
  }

  private void runRounds(int roundCount) throws IOException {
    for (int round = 0; round < roundCount; round++) {
      checkReplies(startRound());
    }
  }

  /** Runs a {@code local} command while the commands of a round are in flight. */
  private void runRoundDuring(String... fault) throws IOException {
    var requests = startRound();
    deployment.runLocal(fault);
    checkReplies(requests);
  }

  private List<Request> startRound() throws IOException {
    for (int index = 0; index < OPERATIONS_PER_ROUND; index++) {
      addOperation();
    }
    var requests = sendNextCommands();
    for (int index = 0; index < REPEATS_PER_ROUND; index++) {
      List<String> command = chooseElement(sentCommands);
      requests.add(sendToRandomSite(command));
    }
    return requests;
  }

  private List<Request> sendNextCommands() throws IOException {
    List<Request> requests = new ArrayList<>();
    for (Operation operation : operations) {
      for (List<String> command : operation.listNextCommands()) {
        sentCommands.add(command);
        requests.add(sendToRandomSite(command));
      }
    }
    return requests;
  }

  private Request sendToRandomSite(List<String> command) throws IOException {
    SiteClient site = deployment.getClient(chooseElement(SITES));
    return new Request(
        command, site.sendToNode(site.getNodes().getFirst(), command.toArray(String[]::new)));
  }

  /** Requires equal replies to each script's repetitions. Returns whether there was a request. */
  private boolean checkReplies(List<Request> requests) {
    requests.forEach(
        request -> {
          List<String> command = request.command;
          Reply reply = request.reply.join();
          if (reply.isSuccess()) {
            String text = command.getFirst().equals("HDEL") ? "cleared" : reply.getText();
            assertThat(text)
                .as("reply to %s", command.subList(2, command.size()))
                .isEqualTo(replies.computeIfAbsent(command, _ -> text));
          }
        });
    return !requests.isEmpty();
  }

  private void addOperation() {
    String id = Integer.toString(operations.size());
    String player = chooseElement(PLAYERS);
    String item = chooseElement(ITEMS);
    if (random.nextBoolean()) {
      int price = random.nextInt(60);
      List<String> command =
          createScriptCommand(
              "purchase", Map.of("p7", player, "1001", id, "30", "" + price, "sword", item));
      purchases.add(new Purchase(command, player, item, price));
      operations.add(() -> selectUnanswered(Stream.of(command)));
      return;
    }
    String partner = chooseElement(PLAYERS);
    String partnerItem = chooseElement(ITEMS);
    List<Transfer> trade =
        partner.equals(player) || random.nextBoolean()
            ? List.of(new Transfer(player, partner, item, id, partner))
            : List.of(
                new Transfer(player, partner, item, id, partner + ":for:" + partnerItem),
                new Transfer(partner, player, partnerItem, id, player + ":for:" + item));
    trades.add(trade);
    operations.add(() -> listTradeCommands(trade));
  }

  private List<List<String>> listTradeCommands(List<Transfer> trade) {
    List<List<String>> commands = selectUnanswered(trade.stream().map(this::createSendCommand));
    if (commands.isEmpty()) {
      boolean allSent = trade.stream().allMatch(this::isSent);
      commands =
          selectUnanswered(
              trade.stream()
                  .filter(this::isSent)
                  .map(transfer -> createReceiveCommand(transfer, allSent)));
    }
    if (commands.isEmpty()) {
      // The keys of send.lua are the trade record and then the outbox.
      commands =
          selectUnanswered(
              trade.stream()
                  .filter(this::isSent)
                  .map(this::createSendCommand)
                  .map(send -> List.of("HDEL", send.get(4), send.get(3))));
    }
    return commands;
  }

  private boolean isSent(Transfer transfer) {
    return replies.get(createSendCommand(transfer)).equals("sent");
  }

  private List<List<String>> selectUnanswered(Stream<List<String>> commands) {
    return commands.filter(command -> !replies.containsKey(command)).toList();
  }

  private List<String> createSendCommand(Transfer transfer) {
    return createTransferCommand("send", transfer, transfer.terms);
  }

  private List<String> createReceiveCommand(Transfer transfer, boolean allSent) {
    return createTransferCommand(
        "receive", transfer, allSent ? transfer.receiver : transfer.sender);
  }

  private List<String> createTransferCommand(String name, Transfer transfer, String receiver) {
    return createScriptCommand(
        name,
        Map.of("p7", transfer.sender, "p9", receiver, "42", transfer.id, "sword", transfer.item));
  }

  /** Returns the page's first call of the script {@code name}, with {@code substitutions}. */
  private List<String> createScriptCommand(String name, Map<String, String> substitutions) {
    MatchResult script =
        RecipesTest.SCRIPT
            .matcher(page)
            .results()
            .filter(match -> match.group(2).equals(name + ".lua"))
            .findFirst()
            .orElseThrow();
    String example =
        Pattern.compile("\\w+")
            .matcher(findGroup("--eval " + name + "\\.lua (.*)"))
            .replaceAll(word -> substitutions.getOrDefault(word.group(), word.group()));
    List<String> words = new ArrayList<>(List.of(example.split(" ", -1)));
    int keyCount = words.indexOf(",");
    words.remove(keyCount);
    words.addAll(0, List.of("EVAL", script.group(1), Integer.toString(keyCount)));
    return words;
  }

  private String findGroup(String pattern) {
    Matcher matcher = Pattern.compile(pattern).matcher(page);
    assertThat(matcher.find()).as(pattern).isTrue();
    return matcher.group(1);
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
