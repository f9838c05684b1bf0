package io.headwater.link.compression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.headwater.binary.ByteWriter;
import io.headwater.delta.Deltas;
import io.headwater.link.Packet;
import io.headwater.link.Statement;
import io.headwater.record.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A second workload, unlike the game's: accounts of a shop, as nested maps of about 3 KB in JSON. A
 * write changes three values, and may serialize every map in a new order.
 */
public final class ShopAccounts {
  /** The serialization of an account. */
  public enum Format {
    JSON,
    INDENTED_JSON,
    MESSAGE_PACK,
    PROTOBUF,
    PROPERTIES,
    XML
  }

  private static final int ACCOUNT_COUNT = 200;
  private static final int CHANGES_PER_WRITE = 3;
  private static final List<String> WORDS =
      List.of(
          "Lisbon",
          "on hold",
          "express, \"signed\"",
          "K\u00f6ln",
          "gift {wrapped}",
          "returned",
          "paid");

  private final SplittableRandom random = new SplittableRandom(5);
  private final List<Map<String, Object>> accounts = new ArrayList<>();
  private final List<byte[]> records = new ArrayList<>();
  private final Format format;
  private final boolean shuffled;
  private double orderEntropyBits;
  private long writeCount;

  public ShopAccounts(Format format, boolean shuffled) {
    this.format = format;
    this.shuffled = shuffled;
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      accounts.add(createAccount());
      records.add(serializeAccount(index));
    }
    orderEntropyBits = 0;
  }

  /** Returns the mean information in the orders of one write, a lower bound for any codec. */
  public double getOrderEntropyBytes() {
    return orderEntropyBits / Byte.SIZE / writeCount;
  }

  /** Changes an account and returns its new record. */
  public byte[] writeAccount(int index) {
    for (int count = 0; count < CHANGES_PER_WRITE; count++) {
      changeValue(accounts.get(index));
    }
    writeCount++;
    records.set(index, serializeAccount(index));
    return records.get(index);
  }

  public List<List<Packet>> buildStreamFrames(int frameCount) {
    List<List<Packet>> frames = new ArrayList<>();
    for (int frame = 0; frame < frameCount; frame++) {
      List<Statement> statements =
          Stream.generate(this::buildStatement).limit(GameTraffic.STATEMENTS_PER_FRAME).toList();
      frames.add(List.of(new Packet(0, 1, frame, new byte[0], statements)));
    }
    return frames;
  }

  private Statement buildStatement() {
    int index = random.nextInt(ACCOUNT_COUNT);
    byte[] base = records.get(index);
    byte[] target = writeAccount(index);
    byte[] delta = Deltas.encodeDelta(base, target);
    assertArrayEquals(target, Deltas.applyDelta(base, delta));
    Version version = new Version(1, writeCount);
    return new Statement(Statement.Kind.DELTA, null, version, null, OptionalInt.empty(), delta);
  }

  private Map<String, Object> createAccount() {
    Map<String, Object> account =
        createFields("id created_at loyalty_points status_text e_mail_text");
    account.put("address", createFields("city_text postal_code house_number note_text"));
    account.put(
        "cart", createEntries("sku-", 8, () -> createFields("quantity price_cents wrapping_text")));
    account.put(
        "orders",
        createEntries(
            "", 6, () -> createFields("total_cents item_count placed_at state_text carrier_text")));
    account.put("views_by_category", createEntries("category/", 25, () -> random.nextInt(500)));
    return account;
  }

  private Map<String, Object> createFields(String names) {
    Map<String, Object> fields = new TreeMap<>();
    for (String name : names.split(" ", -1)) {
      fields.put(
          name,
          name.endsWith("_text") ? selectWord() : random.nextInt(1 << (2 * name.length() % 23)));
    }
    return fields;
  }

  private Map<String, Object> createEntries(String prefix, int minCount, Supplier<Object> values) {
    Map<String, Object> entries = new TreeMap<>();
    for (int count = minCount + random.nextInt(minCount); count > 0; count--) {
      entries.put(prefix + random.nextInt(1_000_000), values.get());
    }
    return entries;
  }

  private String selectWord() {
    return WORDS.get(random.nextInt(WORDS.size()));
  }

  @SuppressWarnings("unchecked")
  private void changeValue(Map<String, Object> map) {
    String name = List.copyOf(map.keySet()).get(random.nextInt(map.size()));
    switch (map.get(name)) {
      case Integer number -> map.put(name, number + 1 + random.nextInt(16));
      case String _ -> map.put(name, selectWord());
      case Object nested -> changeValue((Map<String, Object>) nested);
    }
  }

  private byte[] serializeAccount(int index) {
    byte[] value = serializeValue(accounts.get(index), "");
    if (format == Format.PROPERTIES) {
      value =
          String.join("\n", shuffleMembers(new String(value, UTF_8).lines().toList()))
              .getBytes(UTF_8);
    }
    return GameTraffic.createRecord(value);
  }

  private byte[] serializeValue(Object value, String path) {
    if (!(value instanceof Map<?, ?> map)) {
      return serializeScalar(value, path);
    }
    List<byte[]> members = new ArrayList<>();
    map.forEach(
        (name, member) -> members.add(serializeMember((String) name, member, path + "." + name)));
    ByteWriter output = new ByteWriter();
    if (format == Format.MESSAGE_PACK) {
      output.writeBytes(
          map.size() < 16
              ? new byte[] {(byte) (0x80 + map.size())}
              : new byte[] {(byte) 0xDE, 0, (byte) map.size()});
    }
    boolean isJson = format == Format.JSON || format == Format.INDENTED_JSON;
    String indentation =
        format == Format.JSON ? "" : "\n" + path.replaceAll("\\.[^.]*", "  ") + "  ";
    for (byte[] member : format == Format.PROPERTIES ? members : shuffleMembers(members)) {
      if (isJson) {
        output
            .writeByte(output.getLength() == 0 ? '{' : ',')
            .writeBytes(indentation.getBytes(UTF_8));
      }
      output.writeBytes(member);
    }
    return (isJson ? output.writeByte('}') : output).toByteArray();
  }

  private byte[] serializeMember(String name, Object value, String path) {
    byte[] content = serializeValue(value, path);
    ByteWriter output = new ByteWriter();
    return switch (format) {
      case JSON, INDENTED_JSON ->
          output
              .writeBytes(serializeScalar(name, path))
              .writeByte(':')
              .writeBytes(content)
              .toByteArray();
      case MESSAGE_PACK ->
          output.writeBytes(serializeScalar(name, path)).writeBytes(content).toByteArray();
      case PROTOBUF -> {
        output.writeByte(0x0A).writeString(name).writeByte(0x12).writeSizedBytes(content);
        yield new ByteWriter().writeByte(0x0A).writeSizedBytes(output.toByteArray()).toByteArray();
      }
      case PROPERTIES -> content;
      case XML ->
          "<entry key=\"%s\">%s</entry>"
              .formatted(name, new String(content, UTF_8))
              .getBytes(UTF_8);
    };
  }

  private byte[] serializeScalar(Object value, String path) {
    byte[] text = value.toString().getBytes(UTF_8);
    ByteWriter output = new ByteWriter();
    return switch (format) {
      case JSON, INDENTED_JSON ->
          value instanceof String string
              ? ('"' + string.replace("\"", "\\\"") + '"').getBytes(UTF_8)
              : text;
      case MESSAGE_PACK ->
          (value instanceof Integer number
                  ? output.writeByte(0xCE).writeInt(number)
                  : output.writeByte(0xA0 + text.length).writeBytes(text))
              .toByteArray();
      case PROTOBUF ->
          (value instanceof Integer number
                  ? output.writeByte(0x10).writeVarint(number)
                  : output.writeByte(0x1A).writeSizedBytes(text))
              .toByteArray();
      case PROPERTIES -> ("account" + path + "=" + value + "\n").getBytes(UTF_8);
      case XML -> text;
    };
  }

  private <T> List<T> shuffleMembers(List<T> members) {
    List<T> result = new ArrayList<>(members);
    if (shuffled) {
      Collections.shuffle(result, random);
      orderEntropyBits +=
          IntStream.rangeClosed(2, members.size()).mapToDouble(Math::log).sum() / Math.log(2);
    }
    return result;
  }
}
