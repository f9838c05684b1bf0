package io.headwater.command;

import io.headwater.collection.PackedCollection;
import io.headwater.collection.ValueType;
import io.headwater.record.Records;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A record in the terms of the client protocol, for exports.
 *
 * @param type the reply of {@code TYPE}
 * @param elements a string's value, or a collection's members, each followed by its value in a hash
 *     and by its score in a sorted set
 */
public record RecordContents(String type, List<byte[]> elements) {
  public static RecordContents decodeRecord(byte[] record) {
    ValueType type = ValueType.getTypeOf(record);
    List<byte[]> elements = new ArrayList<>();
    if (type == ValueType.STRING) {
      elements.add(Arrays.copyOfRange(record, Records.getPayloadOffset(record), record.length));
      return new RecordContents(type.protocolName, elements);
    }
    var collection = new PackedCollection(type, null, record);
    for (int index = 0; index < collection.getCount(); index++) {
      elements.add(collection.getMember(index));
      if (type == ValueType.HASH) {
        elements.add(collection.getValue(index));
      } else if (type == ValueType.SORTED_SET) {
        elements.add(Double.toString(collection.getScore(index)).getBytes(StandardCharsets.UTF_8));
      }
    }
    return new RecordContents(type.protocolName, elements);
  }
}
