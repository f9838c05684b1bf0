package io.headwater.link;

import io.headwater.runtime.Scheduler;

/** What the connections to and from one remote site share. */
record SiteContext(
    LinkConfig.RemoteSite site,
    Scheduler encodeScheduler,
    Scheduler decodeScheduler,
    LinkCounters sent,
    LinkCounters received) {}
