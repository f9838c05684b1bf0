package io.headwater.replication.protocol;

import io.headwater.link.Packet;
import io.headwater.link.SiteLink;
import io.headwater.link.Statement;
import java.util.List;

/** One end of a session: it numbers outgoing packets and checks the numbers of incoming ones. */
public final class SessionChannel {
  private final SiteLink link;
  private final int partition;
  private final long sessionId;
  private long sendOffset;
  private long receiveOffset;

  public SessionChannel(SiteLink link, int partition, long sessionId) {
    this.link = link;
    this.partition = partition;
    this.sessionId = sessionId;
  }

  public SiteLink getLink() {
    return link;
  }

  public long getSessionId() {
    return sessionId;
  }

  public void sendMessage(Message message) {
    sendPacket(message, List.of(), SiteLink.Traffic.STREAM);
  }

  public void sendReply(Reply reply) {
    sendPacket(reply.message(), reply.statements(), SiteLink.Traffic.STREAM);
  }

  public Packet sendPacket(Message message, List<Statement> statements, SiteLink.Traffic traffic) {
    Packet packet =
        new Packet(partition, sessionId, sendOffset++, message.encodeMessage(), statements);
    link.send(packet, traffic);
    return packet;
  }

  /** Returns whether {@code packet} is the next one. If it is not, the session must end. */
  public boolean acceptPacket(Packet packet) {
    return packet.offset() == receiveOffset++;
  }
}
