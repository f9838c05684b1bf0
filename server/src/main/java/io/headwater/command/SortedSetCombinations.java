package io.headwater.command;

import static io.headwater.collection.ValueType.SORTED_SET;

import io.headwater.collection.CollectionEdit;
import io.headwater.collection.CollectionView;
import io.headwater.collection.PackedCollection;
import io.headwater.collection.ValueType;
import io.headwater.command.Command.KeyPositions;
import io.headwater.record.Key;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.IntStream;

/** One union, intersection or difference of sorted sets, whose inputs may also be sets. */
final class SortedSetCombinations {
  private final Call call;
  private final SetOperation operation;
  private final boolean stores;
  private final List<Key> inputKeys;
  private final double[] weights;
  private DoubleBinaryOperator aggregate = SortedSetCombinations::addScores;
  private boolean withScores;

  /** Checks the key count and the types of the inputs, whose errors precede those of options. */
  private SortedSetCombinations(Call call, SetOperation operation, boolean stores) {
    this.call = call;
    this.operation = operation;
    this.stores = stores;
    inputKeys = call.keys.subList(stores ? 1 : 0, call.keys.size());
    if (call.parseLong(stores ? 2 : 1) < 1) {
      throw new CommandException(
          "ERR at least 1 input key is needed for '" + call.commandName + "' command");
    } else if (inputKeys.isEmpty()) {
      throw CommandException.createSyntaxError();
    }
    weights = new double[inputKeys.size()];
    Arrays.fill(weights, 1);
    IntStream.range(0, weights.length).forEach(this::getInput);
  }

  static void addCommands(CommandGroup group) {
    for (SetOperation operation : SetOperation.values()) {
      String name = "z" + operation.commandSuffix;
      group.addRead(
          name,
          -3,
          KeyPositions.COUNTED,
          call -> new SortedSetCombinations(call, operation, false).writeResult());
      group.addWrite(
          name + "store",
          -4,
          KeyPositions.FIRST_AND_COUNTED,
          call -> new SortedSetCombinations(call, operation, true).storeResult());
    }
    group.addRead(
        "zintercard",
        -3,
        KeyPositions.COUNTED,
        call -> new SortedSetCombinations(call, SetOperation.INTERSECTION, false).countResult());
  }

  private void writeResult() {
    parseOptions();
    var edit = new CollectionEdit(new PackedCollection(SORTED_SET, null, null));
    combineInputs(scores -> addMembers(edit, scores));
    CollectionView result = edit.createCollection();
    CollectionCommands.writeRange(
        call.reply, result, new IndexRange(0, result.getCount()), false, withScores);
  }

  private void storeResult() {
    parseOptions();
    call.storeResult(
        SORTED_SET,
        writer ->
            combineInputs(
                scores -> {
                  var edit = new CollectionEdit(new PackedCollection(SORTED_SET, null, null));
                  addMembers(edit, scores);
                  writer.addEntries(edit.createCollection());
                }));
  }

  private static void addMembers(CollectionEdit edit, List<Map.Entry<byte[], Double>> scores) {
    scores.forEach(entry -> edit.addScoredMember(entry.getKey(), entry.getValue()));
  }

  private void countResult() {
    long limit = CollectionCommands.parseCardinalityLimit(call);
    long[] count = {0};
    combineInputs(scores -> count[0] += scores.size());
    call.reply.writeInteger(Math.min(limit, count[0]));
  }

  private void parseOptions() {
    boolean acceptsWeights = operation != SetOperation.DIFFERENCE;
    for (int index = 2 + call.keys.size(); index < call.getCount(); index++) {
      if (!stores && call.isKeyword(index, "withscores")) {
        withScores = true;
      } else if (acceptsWeights
          && call.isKeyword(index, "weights")
          && index + weights.length < call.getCount()) {
        for (int input = 0; input < weights.length; input++) {
          weights[input] =
              Numbers.parseDouble(call.getBytes(++index), "ERR weight value is not a float");
        }
      } else {
        aggregate =
            switch (acceptsWeights && call.isKeyword(index, "aggregate")
                ? call.getKeyword(++index)
                : "") {
              case "sum" -> SortedSetCombinations::addScores;
              case "min" -> Math::min;
              case "max" -> Math::max;
              default -> throw CommandException.createSyntaxError();
            };
      }
    }
  }

  private void combineInputs(Consumer<List<Map.Entry<byte[], Double>>> output) {
    int[] order = orderInputs();
    operation.combineCollections(
        order.length,
        index -> getInput(order[index]),
        (index, score) -> replaceNaN(weights[order[index]] * score),
        aggregate,
        output);
  }

  /**
   * Valkey adds the scores of smaller inputs first. From three inputs, that affects rounding. An
   * intersection then reads only its smallest input whole.
   */
  private int[] orderInputs() {
    int[] order = IntStream.range(0, weights.length).toArray();
    if (operation != SetOperation.DIFFERENCE && order.length > 1) {
      int[] counts = IntStream.of(order).map(index -> getInput(index).getCount()).toArray();
      IntArrays.mergeSort(order, (first, second) -> Integer.compare(counts[first], counts[second]));
    }
    return order;
  }

  private CollectionView getInput(int inputIndex) {
    Key key = inputKeys.get(inputIndex);
    byte[] record = call.keyspace.getRecord(key);
    boolean isSet = record != null && ValueType.getCodeOf(record) == ValueType.SET.code;
    return call.getCollection(key, isSet ? ValueType.SET : SORTED_SET);
  }

  private static double addScores(double first, double second) {
    return replaceNaN(first + second);
  }

  private static double replaceNaN(double score) {
    return Double.isNaN(score) ? 0 : score;
  }
}
