package io.headwater.replication.migration;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.headwater.binary.ByteReader;
import io.headwater.binary.ByteWriter;
import io.headwater.replication.protocol.History;
import io.headwater.replication.protocol.LinearHistory;
import java.io.IOException;

/**
 * A history in a backup's manifest: Base64 of its encoding or, through release 0.3.0, a {@link
 * LinearHistory}.
 */
public final class HistoryJson {
  private HistoryJson() {}

  /** Writes the current form. */
  public static final class Encoder extends StdConverter<History, byte[]> {
    @Override
    public byte[] convert(History history) {
      var writer = new ByteWriter();
      history.writeTo(writer);
      return writer.toByteArray();
    }
  }

  /** Reads both forms. */
  public static final class Decoder extends JsonDeserializer<History> {
    @Override
    public History deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return parser.isExpectedStartObjectToken()
          ? context.readValue(parser, LinearHistory.class).convertToTree()
          : History.readFrom(new ByteReader(parser.getBinaryValue()));
    }
  }
}
