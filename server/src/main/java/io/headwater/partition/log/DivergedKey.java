package io.headwater.partition.log;

import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.record.KeyMetadata;
import io.headwater.record.KeyState;
import io.headwater.storage.Table;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@link Table#DIVERGED_KEYS}: a key that is listed once its repair is published. It holds
 * the whole {@code replaced} record, so the stream may change the key before that. The encoding is
 * the verdict, the nullable metadata and, after metadata, the nullable record.
 */
public record DivergedKey(DivergenceHook.Verdict verdict, @Nullable KeyState replaced) {
  public static DivergedKey decodeRow(byte[] value) {
    ByteReader reader = new ByteReader(value);
    return new DivergedKey(
        reader.readEnum(DivergenceHook.Verdict.values()),
        reader.readNullable(
            input ->
                new KeyState(
                    KeyMetadata.readFrom(input), input.readNullable(ByteReader::readSizedBytes))));
  }

  public static DivergenceHook.Verdict decodeVerdict(byte[] value) {
    return new ByteReader(value).readEnum(DivergenceHook.Verdict.values());
  }

  public byte[] encodeRow() {
    return new ByteWriter(64 + (replaced == null ? 0 : replaced.metadata().recordBytes()))
        .writeEnum(verdict)
        .writeNullable(
            replaced,
            (state, writer) -> {
              state.metadata().writeTo(writer);
              writer.writeNullableBytes(state.record());
            })
        .toByteArray();
  }
}
