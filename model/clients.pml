/* Writes and tombstone purges. */

inline append_write(writer, written_key, written_value) {
  write_count++;
  group = GROUP_OF(written_key);
  sites[writer].position[group] = 8 * EPOCH_OF(sites[writer].position[group]) + write_count;
  write_version[write_count] = sites[writer].position[group];
  write_value[write_count] = written_value;
  key_of_write[write_count] = written_key;
  sites[writer].writes[written_key] = sites[writer].writes[written_key] | BIT(write_count);
#if GROUP_COUNT == 1
  group_after_write[write_count] = sites[writer].writes[0] | sites[writer].writes[1];
#endif
  drill_writes = drill_writes | HAS_BIT(drill_epochs, sites[writer].promise) << write_count;
  read_keys(writer);
  check_loss_windows()
}

#define WRITE_OPTION(s, k, operation) \
  :: ACCEPTS_WRITES(s, GROUP_OF(k)) && write_count < MAX_WRITES && HAS_BIT(WRITTEN_KEYS, k) && \
     (operation == SET || !IS_ABSENT(sites[s].writes[k], k)) -> site = s; item = k; kind = operation
inline write_key() {
  printf("write site=%d key=%d kind=%d (0 SET, 1 DELETE, 2 EXPIRE) write=%d\n", site, item, kind, write_count + 1);
  value = (kind == EXPIRE -> VALUE_OF(sites[site].writes[item]) : write_count + 1);
  delete_values = delete_values | (kind == DELETE) << (write_count + 1);
  append_write(site, item, value)
}

/* A purge, or a repair within one epoch, removes all knowledge of the group's deletes. */
#define PURGE_OPTION(s, g, unused) \
  :: purge_count < MAX_PURGES && sites[s].tombstone_horizon[g] != sites[s].position[g] -> site = s; item = g
inline purge_tombstones() {
  printf("purge site=%d group=%d\n", site, item);
  purge_count++;
  sites[site].tombstone_horizon[item] = sites[site].position[item]
}
