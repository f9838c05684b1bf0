package io.headwater.storage;

import io.headwater.hashtree.TreeSummary;

/**
 * A started copy of a partition. The caller closes {@code exporter}.
 *
 * @param header that of the last batch in the copy
 * @param tree the totals of all leaves of the copy
 * @param fileBytes the approximate size of the copy's files
 */
public record Export(byte[] header, TreeSummary tree, long fileBytes, DatabaseExporter exporter) {}
