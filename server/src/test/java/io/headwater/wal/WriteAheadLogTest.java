package io.headwater.wal;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.headwater.binary.ParserFuzzer;
import io.headwater.simulation.SimulatedDisk;
import io.headwater.simulation.SimulatedHighWaterMark;
import io.headwater.simulation.SimulatedProcess;
import io.headwater.simulation.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
  private static final LogConfig CONFIG = new LogConfig(4096, 32768, 1024, Duration.ZERO);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int PAYLOAD_BYTES = 100;

  private final Simulator simulator = new Simulator(1);
  private SimulatedDisk disk = new SimulatedDisk();
  private HighWaterMark mark = new SimulatedHighWaterMark();
  private SimulatedProcess process;
  private WriteAheadLog log;
  private GroupLog group;

  @BeforeEach
  void createCurrentLog() {
    restartProcess();
    assertEquals(Integrity.RECREATED, group.getIntegrity());
    group.saveState(3, 2, Integrity.CURRENT);
    waitUntilDurable();
  }

  @Test
  void recoversVoteEntriesAndTruncationAfterProcessCrash() {
    appendEntries(group, 100);
    group.appendEntry(new LogEntry(3, 90, true, new byte[] {7}));
    waitUntilDurable();

    restartProcess();

    assertEquals(Integrity.CURRENT, group.getIntegrity());
    assertEquals(3, group.getTerm());
    assertEquals(2, group.getVotedFor());
    assertEquals(90, group.getLastIndex());
    assertEquals(3, group.getTermAt(90));
    assertArrayEquals(new byte[] {7}, group.getConfigurationAt(90).payload());
    assertPayloads(group, 1, 89);
  }

  @Test
  void keepsSyncedEntriesAndReportsNoDamageAfterTornWrite() {
    for (int round = 0; round < 200; round++) {
      appendEntries(group, 1);
      long syncedIndex = group.getLastIndex();
      process.setFatalErrorHandler(_ -> {});
      disk.setSyncHook(
          () -> {
            throw new IllegalStateException("crash before the sync");
          });
      for (long index = syncedIndex + 1; index <= syncedIndex + 5; index++) {
        group.appendEntry(createEntry(index));
      }
      log.submitWrites();
      simulator.runUntil(process::isCrashed, TIMEOUT);
      disk.setSyncHook(() -> {});

      reboot();

      assertEquals(Integrity.UNPROVEN, group.getIntegrity());
      assertTrue(group.getLastIndex() >= syncedIndex);
    }
    assertPayloads(group, 1, group.getLastIndex());
  }

  @Test
  void failedSyncStopsTheProcessAndAcknowledgesNothing() {
    disk.setSyncFailing(true);
    var durable = new AtomicBoolean();
    group.appendEntry(createEntry(1));
    group.runWhenDurable(() -> durable.set(true));
    log.submitWrites();

    var failure = assertThrows(AssertionError.class, () -> simulator.runFor(TIMEOUT));

    assertTrue(failure.getMessage().contains("fsync failure"), failure.getMessage());
    assertFalse(durable.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entryRecoveredAfterAFailedSyncSurvivesAPowerLoss(boolean markLost) {
    appendEntries(group, 2);
    process.setFatalErrorHandler(_ -> {});
    disk.setSyncFailing(true);
    group.appendEntry(createEntry(3));
    log.submitWrites();
    simulator.runUntil(process::isCrashed, TIMEOUT);
    disk.setSyncFailing(false);
    if (markLost) {
      mark = new SimulatedHighWaterMark();
    }
    restartProcess();
    appendEntries(group, 1);

    reboot();

    assertEquals(Integrity.UNPROVEN, group.getIntegrity());
    assertPayloads(group, 1, 4);
  }

  @Test
  void detectsOlderCopyAndRemembersThatAcrossRestarts() {
    appendEntries(group, 3);
    SimulatedDisk olderCopy = disk.copy();
    appendEntries(group, 1);
    disk = olderCopy;
    restartProcess();
    assertEquals(Integrity.REPLACED, group.getIntegrity());

    waitUntilDurable();
    restartProcess();
    assertEquals(Integrity.REPLACED, group.getIntegrity());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lowerBoundRevealsAnOlderCopyAndProvesNoLogCurrent(boolean rolledBack) {
    appendEntries(group, 3);
    SimulatedDisk olderCopy = disk.copy();
    appendEntries(group, 1);
    HighWaterMark lowerBound = ((SimulatedHighWaterMark) mark).keepLowerBound();
    appendEntries(group, 1);
    disk = rolledBack ? olderCopy : disk;
    mark = lowerBound;

    restartProcess();

    assertEquals(rolledBack ? Integrity.REPLACED : Integrity.UNPROVEN, group.getIntegrity());
  }

  @Test
  void detectsLongerCopyFromAbandonedRun() {
    SimulatedDisk earlyCopy = disk.copy();
    restartProcess();
    appendEntries(group, 20);
    SimulatedDisk abandonedCopy = disk.copy();
    disk = earlyCopy;
    restartProcess();
    appendEntries(group, 1);
    disk = abandonedCopy;
    restartProcess();

    assertEquals(Integrity.REPLACED, group.getIntegrity());
  }

  @Test
  void markProvesNothingAfterARunOnAnotherHost() {
    appendEntries(group, 1);
    HighWaterMark formerMark = mark;
    reboot();
    group.saveState(group.getTerm(), group.getVotedFor(), Integrity.CURRENT);
    appendEntries(group, 1);
    appendEntries(group, 1);

    mark = formerMark;
    restartProcess();

    assertEquals(Integrity.UNPROVEN, group.getIntegrity());
  }

  @Test
  void detectsCorruptionOfSyncedDataWithoutMark() {
    appendEntries(group, 20);
    disk.corruptByte(SegmentFormat.toFileName(1), 1000);

    reboot();

    assertEquals(Integrity.DAMAGED, group.getIntegrity());
    assertPayloads(group, 1, group.getLastIndex());
  }

  @Test
  void detectsTruncationOfLastSegmentWithoutMark() {
    appendEntries(group, 50);
    disk.truncateFile(SegmentFormat.toFileName(2), 1000);

    reboot();

    assertEquals(Integrity.DAMAGED, group.getIntegrity());
  }

  @Test
  void corruptionInOldSegmentLosesNothingThatTheStateMachineCovers() {
    appendEntries(group, 100);
    disk.corruptByte(SegmentFormat.toFileName(1), 1000);

    restartProcess(60);

    assertEquals(Integrity.CURRENT, group.getIntegrity());
    assertPayloads(group, 61, 100);
  }

  @Test
  void corruptionInOldSegmentEndsTheLogIfTheStateMachineNeedsIt() {
    appendEntries(group, 100);
    disk.corruptByte(SegmentFormat.toFileName(1), 1000);

    restartProcess();

    assertEquals(Integrity.DAMAGED, group.getIntegrity());
    assertTrue(group.getLastIndex() < 10);
  }

  @Test
  void readOfACorruptEntryReturnsNothingAndIsReported() {
    appendEntries(group, 20);
    group.releaseEntries(20);
    disk.corruptByte(SegmentFormat.toFileName(1), 1000);

    var failureCount = new AtomicInteger();
    group.setUnreadableEntryListener(failureCount::incrementAndGet);
    List<Integer> entryCounts = new ArrayList<>();

    group.readEntries(1, 20, Long.MAX_VALUE, entries -> entryCounts.add(entries.size()));
    group.readEntries(8, 20, Long.MAX_VALUE, entries -> entryCounts.add(entries.size()));
    simulator.runFor(Duration.ofSeconds(2));

    assertEquals(List.of(7, 0), entryCounts);
    assertEquals(1, failureCount.get());
    assertEquals(20, group.getLastIndex());
  }

  @Test
  void staysBoundedWithFewFlushesWhileAnotherGroupCannotCommit() {
    GroupLog stalledGroup = log.openGroup(1);
    appendEntries(stalledGroup, 5);
    var flushCount = new AtomicInteger();
    group.setFlushRequester(
        () -> {
          flushCount.incrementAndGet();
          group.markFlushed(group.getLastIndex());
        });

    for (int count = 0; count < 3000; count++) {
      appendEntries(group, 1);
      group.markApplied(group.getLastIndex());
      log.compactLog();
      assertTrue(disk.getUsedBytes() < 1.5 * CONFIG.maxLogBytes(), "used " + disk.getUsedBytes());
    }

    // About 360 KB were written, 11 times the limit.
    assertTrue(flushCount.get() > 5 && flushCount.get() < 20, "flushCount=" + flushCount);
    restartProcess();
    assertEquals(Integrity.CURRENT, group.getIntegrity());
    assertPayloads(group, group.getBaseIndex() + 1, 3000);
    assertPayloads(log.openGroup(1), 1, 5);
  }

  @Test
  void resumesWhenDiskSpaceReturns() {
    disk.setFull(true);
    var durable = new AtomicBoolean();
    group.appendEntry(createEntry(1));
    group.runWhenDurable(() -> durable.set(true));
    log.submitWrites();
    simulator.runFor(TIMEOUT);
    assertTrue(log.isBlockedByFullDisk());
    assertFalse(durable.get());

    disk.setFull(false);
    simulator.runUntil(durable::get, TIMEOUT);

    assertFalse(log.isBlockedByFullDisk());
    restartProcess();
    assertPayloads(group, 1, 1);
  }

  @ParameterizedTest
  @CsvSource({"open, 1", "read, 1", "open, 2", "read, 2"})
  void transientDeviceErrorAtTheStartLosesNothing(String operation, int segment) {
    appendEntries(group, 50);
    failAccess(operation, SegmentFormat.toFileName(segment), true);

    for (int startCount = 0; startCount < 2; startCount++) {
      restartProcess();
      waitUntilDurable();
      assertEquals(Integrity.DAMAGED, group.getIntegrity());
      assertEquals(0, group.getLastIndex());
    }

    disk.setAccessHook((_, _) -> {});
    for (int startCount = 0; startCount < 3; startCount++) {
      restartProcess();
      waitUntilDurable();
      simulator.runFor(TIMEOUT);
      assertFalse(disk.listFiles().contains("suspended"));
      assertEquals(Integrity.CURRENT, group.getIntegrity());
      assertEquals(3, group.getTerm());
      assertEquals(2, group.getVotedFor());
      assertPayloads(group, 1, 50);
    }
  }

  @Test
  void deletesAnUnreadableLogOnceEveryGroupHasRecovered() {
    suspendLog();
    GroupLog other = log.openGroup(1);
    appendEntries(group, 5);
    group.saveState(4, 1, Integrity.CURRENT);
    simulator.runFor(Duration.ofMinutes(1));
    assertTrue(disk.listFiles().contains(SegmentFormat.toFileName(2)));

    other.saveState(4, 1, Integrity.CURRENT);
    simulator.runFor(Duration.ofMinutes(1));

    assertFalse(disk.listFiles().contains(SegmentFormat.toFileName(2)));
    assertFalse(disk.listFiles().contains("suspended"));
    restartProcess();
    assertEquals(Integrity.CURRENT, group.getIntegrity());
    assertEquals(5, group.getLastIndex());
  }

  @Test
  void restoresOnlyTheGroupsThatNoLeaderHasRefilledAndKeepsTheirLaterVotes() {
    GroupLog refilled = log.openGroup(1);
    refilled.saveState(3, 2, Integrity.CURRENT);
    appendEntries(refilled, 9);
    suspendLog();
    group.saveState(5, 1, Integrity.DAMAGED);
    appendEntries(log.openGroup(1), 4);
    disk.setAccessHook((_, _) -> {});

    for (int startCount = 0; startCount < 2; startCount++) {
      restartProcess();
      simulator.runFor(TIMEOUT);
      assertEquals(Integrity.CURRENT, group.getIntegrity());
      assertEquals(5, group.getTerm());
      assertEquals(1, group.getVotedFor());
      assertPayloads(group, 1, 50);
      assertEquals(Integrity.DAMAGED, log.openGroup(1).getIntegrity());
      assertEquals(4, log.openGroup(1).getLastIndex());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredLogIsUnprovenAfterAReboot(boolean rebootPrecedesError) {
    appendEntries(group, 50);
    failAccess("read", SegmentFormat.toFileName(2), true);
    if (rebootPrecedesError) {
      reboot();
    } else {
      restartProcess();
    }
    waitUntilDurable();
    disk.setAccessHook((_, _) -> {});

    if (rebootPrecedesError) {
      restartProcess();
    } else {
      reboot();
    }

    assertEquals(Integrity.UNPROVEN, group.getIntegrity());
    assertPayloads(group, 1, 50);
  }

  @Test
  void lackOfDescriptorsFailsTheStartAndSuspendsNothing() {
    failAccess("open", SegmentFormat.toFileName(1), false);

    assertThrows(DiskAccessException.class, this::restartProcess);

    assertFalse(disk.listFiles().contains("suspended"));
  }

  private void suspendLog() {
    appendEntries(group, 50);
    failAccess("read", SegmentFormat.toFileName(2), true);
    restartProcess();
    waitUntilDurable();
  }

  @ParameterizedTest
  @CsvSource({"write, next, true", "open, next, true", "open, next, false", "open, ., false"})
  void resumesAfterAFailedAccess(String operation, String fileName, boolean deviceError) {
    failAccess(operation, fileName, deviceError);
    var durable = new AtomicBoolean();
    for (int index = 1; index <= 50; index++) {
      group.appendEntry(createEntry(index));
    }
    group.runWhenDurable(() -> durable.set(true));
    log.submitWrites();
    simulator.runFor(TIMEOUT);
    assertEquals("cannot " + operation, log.getWriteFailure());
    assertFalse(durable.get());

    disk.setAccessHook((_, _) -> {});
    simulator.runUntil(durable::get, TIMEOUT);

    assertNull(log.getWriteFailure());
    reboot();
    assertPayloads(group, 1, 50);
  }

  @Test
  void persistentDeviceErrorStopsTheProcess() {
    failAccess("write", "next", true);
    group.appendEntry(createEntry(1));
    log.submitWrites();

    var failure = assertThrows(AssertionError.class, () -> simulator.runFor(Duration.ofMinutes(1)));

    assertTrue(failure.getMessage().contains("cannot write"), failure.getMessage());
  }

  @Test
  void continuesWithoutASpareSegment() {
    failAccess("open", "spare", false);

    appendEntries(group, 100);

    restartProcess();
    assertPayloads(group, 1, 100);
  }

  @Test
  void forgetsRemovedGroup() {
    appendEntries(group, 3);
    log.removeGroup(0);
    log.submitWrites();
    simulator.runFor(TIMEOUT);

    restartProcess();

    assertEquals(0, group.getLastIndex());
    assertEquals(Integrity.RECREATED, group.getIntegrity());
  }

  /** A damaged log may lose a suffix, but never claims to be current or returns a wrong entry. */
  @Test
  void recoversAnIntactPrefixFromRandomlyMutatedSegments() {
    appendEntries(group, 100);
    SimulatedDisk original = disk.copy();
    var random = new Random(ParserFuzzer.SEED);
    Set<Long> lastIndexes = new HashSet<>();

    for (int iteration = 0; iteration < ParserFuzzer.ITERATION_COUNT / 200; iteration++) {
      disk = original.copy();
      List<String> names = disk.listFiles();
      String name = names.get(random.nextInt(names.size()));
      byte[] content = new byte[disk.getFileSize(name)];
      try (Disk.File file = disk.openFile(name)) {
        file.read(0, content);
        byte[] mutated = ParserFuzzer.mutateBytes(random, content);
        disk.truncateFile(name, 0);
        file.write(0, mutated, mutated.length);
      }
      mark = new SimulatedHighWaterMark();
      restartProcess();

      assertNotEquals(Integrity.CURRENT, group.getIntegrity());
      lastIndexes.add(group.getLastIndex());
      if (group.getLastIndex() > 0) {
        assertPayloads(group, 1, group.getLastIndex());
      }
    }
    assertTrue(lastIndexes.size() > 10, "distinct last indexes: " + lastIndexes);
  }

  private void failAccess(String failedOperation, String failedName, boolean deviceError) {
    disk.setAccessHook(
        (operation, name) -> {
          if (operation.equals(failedOperation) && name.equals(failedName)) {
            throw new DiskAccessException("cannot " + operation, new IOException(), deviceError);
          }
        });
  }

  private void reboot() {
    disk.losePower(simulator.getRandom());
    mark = new SimulatedHighWaterMark();
    restartProcess();
  }

  private void restartProcess() {
    restartProcess(0);
  }

  private void restartProcess(long stateIndex) {
    if (process != null) {
      process.crash();
    }
    process = new SimulatedProcess(simulator, "node");
    var environment =
        new LogEnvironment(
            disk,
            mark,
            process.getClock(),
            process.createScheduler(),
            process.createScheduler(),
            process.createExecutor());
    log = new WriteAheadLog(CONFIG, environment, simulator.getRandom().nextLong());
    group = log.openGroup(0);
    group.resolveMissingEntries(stateIndex == 0 ? 0 : 1, stateIndex);
  }

  private static LogEntry createEntry(long index) {
    byte[] payload = new byte[PAYLOAD_BYTES];
    Arrays.fill(payload, (byte) index);
    return new LogEntry(1, index, false, payload);
  }

  private void appendEntries(GroupLog target, int count) {
    for (int appendedCount = 0; appendedCount < count; appendedCount++) {
      target.appendEntry(createEntry(target.getLastIndex() + 1));
      waitUntilDurable();
    }
  }

  private void waitUntilDurable() {
    var durable = new AtomicBoolean();
    log.runWhenDurable(() -> durable.set(true));
    log.submitWrites();
    simulator.runUntil(durable::get, TIMEOUT);
  }

  /** Reads the range from disk and compares it with what {@link #createEntry} wrote. */
  private void assertPayloads(GroupLog source, long firstIndex, long lastIndex) {
    assertNull(source.getCachedEntries(firstIndex, lastIndex, Long.MAX_VALUE));
    List<LogEntry> entries = new ArrayList<>();
    source.readEntries(firstIndex, lastIndex, Long.MAX_VALUE, entries::addAll);
    simulator.runUntil(() -> !entries.isEmpty(), TIMEOUT);
    assertEquals(lastIndex - firstIndex + 1, entries.size());
    for (int position = 0; position < entries.size(); position++) {
      assertArrayEquals(
          createEntry(firstIndex + position).payload(), entries.get(position).payload());
    }
  }
}
