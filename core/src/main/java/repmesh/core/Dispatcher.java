package repmesh.core;

import repmesh.core.custody.Author;
import repmesh.core.custody.Fetcher;
import repmesh.core.custody.FirstLogs;
import repmesh.core.custody.Repair;
import repmesh.core.custody.Witness;
import repmesh.core.gossip.Gossip;
import repmesh.core.gossip.Registry;
import repmesh.core.inquiry.Inquiries;
import repmesh.core.recount.Recounts;
import repmesh.core.sync.Freshness;
import repmesh.core.sync.Probes;
import repmesh.core.telling.CellExchange;
import repmesh.core.untold.UntoldVerdicts;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.AskSummary;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.NodeSummary;
import repmesh.core.wire.Message.Papers;

/** Hands each message to the part of the node that it is for. */
record Dispatcher(
    Witness witness,
    Author author,
    Fetcher fetcher,
    Repair repair,
    FirstLogs firstLogs,
    Inquiries inquiries,
    Recounts recounts,
    Gossip gossip,
    Registry registry,
    Probes probes,
    Freshness freshness,
    SummaryServer summaries,
    CellExchange cell,
    UntoldVerdicts untold,
    DirectNotices notices) {
  void dispatch(int peer, Message message) {
    switch (message) {
      case Message.AskTail ask -> witness.askTail(peer, ask.claim());
      case Message.AskRoster _ -> registry.sendRoster(peer);
      case Message.Hold hold -> {
        summaries.warnOfSetBacks(peer, hold.draft());
        witness.hold(peer, hold.draft());
      }
      case Message.DraftCopy copy -> {
        summaries.warnOfSetBacks(peer, copy.draft());
        witness.holdCopy(peer, copy.draft());
      }
      case Message.Seal seal -> witness.seal(peer, seal.number(), seal.seal());
      case Message.Keep keep -> witness.keep(peer, keep.page());
      case Message.Tail tail -> author.tail(peer, tail);
      case Message.Held held -> author.held(peer, held);
      case Message.Kept kept -> author.kept(peer, kept.number());
      case Message.Lack lack -> author.lack(peer, lack.number());
      case Message.Fetch fetch -> fetcher.serve(peer, fetch);
      case Message.Fetched fetched -> fetcher.fetched(peer, fetched);
      case Message.AskInventory ask -> repair.askInventory(peer, ask);
      case Message.Inventory inventory -> repair.inventory(peer, inventory);
      case Message.AskFirstLog ask -> firstLogs.serve(peer, ask);
      case Message.FirstLog answer -> firstLogs.take(peer, answer);
      case Message.AskGuests ask -> firstLogs.serve(peer, ask);
      case Message.Guests answer -> firstLogs.take(peer, answer);
      case Message.Search search -> inquiries.search(peer, search);
      case Message.Found found -> inquiries.found(peer, found);
      case Message.AskStretch ask -> recounts.serve(peer, ask);
      case Message.Stretch stretch -> recounts.take(peer, stretch);
      case Message.Follow follow -> gossip.follow(peer, follow);
      case Message.Relay relay -> gossip.relay(peer, relay);
      case Message.Pull pull -> gossip.pull(peer, pull);
      case Message.Pulled pulled -> gossip.pulled(peer, pulled);
      case Message.Heads heads -> gossip.heads(peer, heads);
      case Papers papers -> registry.take(peer, papers);
      case Message.Accused accused -> cell.accused(peer, accused);
      case Message.AskAccused _ -> cell.ask(peer);
      case Message.AllAccused all -> cell.allAccused(peer, all);
      case Message.Excerpts flood -> untold.flooded(peer, flood.excerpts());
      case Message.Notices sent -> notices.take(peer, sent);
      case Message.Probe probe -> probes.probe(peer, probe);
      case Message.Echo echo -> probes.echo(peer, echo);
      case Message.AskLastPage ask -> freshness.askLastPage(peer, ask);
      case Message.LastPage last -> freshness.lastPage(peer, last);
      case AskSummary ask -> summaries.answer(peer, ask);
      case NodeSummary summary -> freshness.summary(peer, summary);
      case AskChanges ask -> summaries.answer(peer, ask);
      case Changes changes -> freshness.changes(peer, changes);
    }
  }
}
