package io.headwater.storage;

/**
 * A started copy of a partition. The caller closes {@code exporter}.
 *
 * @param header that of the last batch in the copy
 */
public record Export(byte[] header, DatabaseExporter exporter) {}
