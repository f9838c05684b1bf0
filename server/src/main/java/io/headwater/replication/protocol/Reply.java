package io.headwater.replication.protocol;

import io.headwater.link.Statement;
import java.util.List;

/** A sink's message with the statements of its packet. */
public record Reply(SinkMessage message, List<Statement> statements) {}
