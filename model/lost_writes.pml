/* lost-writes apply and discard. */

#define DISCARD_OPTION(s, k, unused) \
  :: resolution_count < MAX_RESOLUTIONS && sites[s].quarantined_value[k] -> site = s; item = k
inline discard_lost_write() {
  printf("discard site=%d key=%d\n", site, item);
  resolution_count++;
  sites[site].quarantined_value[item] = 0;
  sites[site].release_position[item] = 0;
  forget_reads(site, item);
  record_reconciliation(site);
  read_keys(site)
}

/* The rejected option: an automatic apply if the source has written nothing at all in its epoch. */
#ifdef WITHOUT_OPERATOR_APPLY
#define IS_APPLY_PERMITTED(source, k) ((sites[source].position[GROUP_OF(k)] & 7) == 0)
#else
#define IS_APPLY_PERMITTED(source, k) true
#endif
#define APPLY_OPTION(s, source, k) \
  :: resolution_count < MAX_RESOLUTIONS && write_count < MAX_WRITES && sites[s].quarantined_value[k] && \
     sites[source].role == SOURCE && sites[s].promise == sites[source].promise && \
     IS_APPLY_PERMITTED(source, k) -> site = s; peer = source; item = k
inline apply_lost_write() {
  printf("apply site=%d source=%d key=%d\n", site, peer, item);
  resolution_count++;
  version = sites[site].quarantined_value[item] - 1;
#ifndef WITHOUT_OPERATOR_APPLY
  /* The operator's command is a new write, like that of a client. */
  delete_values = delete_values | IS_ABSENT_VALUE(version, item) << (write_count + 1);
  version = write_count + 1;
#endif
  append_write(peer, item, version);
#ifdef WITHOUT_RELEASE_POSITION
  sites[site].quarantined_value[item] = 0;
  read_keys(site)
#else
  sites[site].release_position[item] = write_version[write_count]
#endif
}
