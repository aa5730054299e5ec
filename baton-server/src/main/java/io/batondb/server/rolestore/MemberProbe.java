package io.batondb.server.rolestore;

import io.batondb.core.message.RoleStoreContact;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An idle session with one member. A member accepts sessions only while it is part of a quorum, so
 * a connected one proves more than an open port.
 */
final class MemberProbe implements MemberSession.Listener {
  /** 3 s. An election ends every session, so a shorter gap says nothing about this member. */
  private static final int UNREACHABLE_TICK_COUNT = 12;

  private static final int USAGE_INTERVAL_TICKS = 4;

  private final String member;
  private final boolean near;
  private final Function<MemberSession.Listener, MemberSession> openSession;
  private @Nullable MemberSession session;
  private long disconnectedTickCount;
  private long connectedTickCount;
  private MemberUsage usage = MemberUsage.UNKNOWN;

  MemberProbe(
      String member, boolean near, Function<MemberSession.Listener, MemberSession> openSession) {
    this.member = member;
    this.near = near;
    this.openSession = openSession;
  }

  /** Runs every 250 ms. */
  void tick() {
    if (session == null) {
      session = openSession.apply(this);
    }
    disconnectedTickCount = session.isConnected() ? 0 : disconnectedTickCount + 1;
    if (session.isConnected() && connectedTickCount++ % USAGE_INTERVAL_TICKS == 0) {
      session.readUsage(next -> usage = next);
    }
  }

  MemberUsage getUsage() {
    return disconnectedTickCount == 0 ? usage : MemberUsage.UNKNOWN;
  }

  RoleStoreContact getMember() {
    boolean connected = session != null && session.isConnected();
    boolean known = connected || disconnectedTickCount >= UNREACHABLE_TICK_COUNT;
    return new RoleStoreContact(member, near, known ? connected && usage.canJoinElection() : null);
  }

  void close() {
    if (session != null) {
      session.close();
      session = null;
    }
  }

  @Override
  public void onConnected(MemberSession connected) {
    usage = MemberUsage.UNKNOWN;
    connectedTickCount = 0;
  }

  @Override
  public void onLost(MemberSession lost, String cause) {
    close();
  }

  @Override
  public void onDocumentChanged(String path) {}
}
