package io.headwater.cli.backup;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What {@code INFO} reports about the server that an import reads.
 *
 * @param runId identifies the process, for which alone a scan cursor is valid; empty if unknown
 * @param primaryId at a replica, the replication identifier of its primary; empty at a primary
 * @param isDisconnectedReplica whether it is a replica that receives nothing from its primary
 * @param freeBytes the memory that replies can use before the server evicts keys or refuses
 *     commands
 */
record OriginState(
    String runId,
    String primaryId,
    boolean isDisconnectedReplica,
    long evictedKeyCount,
    long freeBytes,
    boolean canEvict) {
  static OriginState parseInfo(String info) {
    long maxBytes = parseNumber(info, "maxmemory");
    long usedBytes =
        parseNumber(info, "used_memory") - parseNumber(info, "mem_not_counted_for_evict");
    boolean evicting = maxBytes > 0 && !findField(info, "maxmemory_policy").equals("noeviction");
    boolean isReplica = findField(info, "role").equals("slave");
    return new OriginState(
        findField(info, "run_id"),
        isReplica ? findField(info, "master_replid") : "",
        isReplica && !findField(info, "master_link_status").equals("up"),
        parseNumber(info, "evicted_keys"),
        maxBytes > 0 ? Math.max(0, maxBytes - usedBytes) : Long.MAX_VALUE,
        evicting);
  }

  private static long parseNumber(String info, String name) {
    String text = findField(info, name);
    return text.isEmpty() ? 0 : Long.parseLong(text);
  }

  private static String findField(String info, String name) {
    Matcher field = Pattern.compile("(?m)^" + name + ":(.*)$").matcher(info);
    return field.find() ? field.group(1) : "";
  }
}
