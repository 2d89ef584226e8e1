#include "net/connection.hpp"

#include "net/congestion.hpp"
#include "net/link_watch.hpp"
#include "net/sockets.hpp"
#include "net/tls.hpp"

namespace keelhold {
namespace {

// One connection's share of a turn.
constexpr std::size_t read_bytes = 64 * kib;
constexpr std::size_t pieces_read = 64;  // records and frames: each is far more work than its bytes
constexpr std::size_t chunks_written = 4;

// Unless scraps are charged for, a frame may come in this many records, and one more for each so many bytes.
constexpr std::size_t spare_records = 16;
constexpr std::size_t bytes_per_record = 512;

// Shared by a thread's connections, so that an idle one holds no buffer.
struct Scratch {
  Bytes ciphertext = Bytes(read_bytes);
  Bytes plaintext;
};

Scratch& scratch() {
  thread_local Scratch buffers;
  return buffers;
}

}  // namespace

struct Connection::State : std::enable_shared_from_this<State> {
  State(EventLoop& event_loop, Session proved, FrameLimits frame_limits, FrameHandlers frame_handlers)
      : loop(event_loop),
        session(std::move(proved)),
        limits(frame_limits),
        handlers(std::move(frame_handlers)),
        reader(limits.frame_bytes) {
    session.tls->take_records();  // the handshake's
    watch.emplace(loop, session.socket.get(), [this] { on_readable(); }, [this] { flush(); });
  }

  bool is_open() const { return watch.has_value(); }

  void on_readable() {
    const auto alive = shared_from_this();
    if (const auto received = receive(); !received) end(received.error());
  }

  // The socket will not tell of what was read with the handshake.
  void post_early_input() {
    if (session.early_input.empty()) return;
    loop.post([self = shared_from_this()] {
      if (self->is_reading) self->on_readable();
    });
  }

  Expected<> receive() {
    KEELHOLD_TRY(deliver(std::exchange(session.early_input, {})));
    const auto step = std::span(scratch().ciphertext).first(std::min(limits.read_step_bytes, read_bytes));
    bool may_have_more = false;
    for (std::size_t bytes = 0; is_open() && bytes < read_bytes; bytes += step.size()) {
      const auto received = receive_some(session.socket, step);
      KEELHOLD_TRY(received);
      KEELHOLD_TRY(open_records(step.first(*received)));
      may_have_more = *received == step.size();
      if (!may_have_more || records_in_this_read + frames_in_this_read >= pieces_read) break;
    }
    if (may_have_more) loop.note_backlog();
    if (reader.buffered_bytes() + session.tls->buffered_bytes() > 0) note_holding();
    const std::size_t records = std::exchange(records_in_this_read, 0);
    const std::size_t scraps = records - std::min(records, std::exchange(frames_in_this_read, 0));
    if (scraps > 0 && is_open() && handlers.on_scraps) handlers.on_scraps(scraps);
    return {};
  }

  Expected<> open_records(ByteView ciphertext) {
    session.tls->feed(ciphertext);
    while (is_open()) {
      const auto record = session.tls->decrypt(scratch().plaintext);
      KEELHOLD_TRY(record);
      records_in_this_read += session.tls->take_short_records();
      unfinished.records += session.tls->take_records();
      unfinished.bytes += record->size();
      if (!handlers.on_scraps && unfinished.records > spare_records + unfinished.bytes / bytes_per_record)
        return failure("it cuts a frame into tiny records");
      if (record->empty()) break;
      KEELHOLD_TRY(deliver(*record));
    }
    return {};
  }

  Expected<> deliver(ByteView input) {
    while (is_open()) {
      const auto frame = reader.next(input);
      KEELHOLD_TRY(frame);
      if (!*frame) break;
      ++frames_in_this_read;
      unfinished = {};
      handlers.on_frame(**frame);
    }
    return {};
  }

  bool send(ByteView frame) {
    if (!is_open() || write_failed) return false;
    if (queued.size() + session.tls->output().size() - written >= limits.send_queue_bytes) return false;
    queued.push(frame);
    if (!std::exchange(flush_due, true)) loop.defer([self = shared_from_this()] { self->flush(); });
    return true;
  }

  void flush() {
    if (!is_open()) return;
    const auto wrote = write();
    if (!wrote) {
      write_failed = true;
      // In a turn of its own, so that poll follows it.
      return loop.post([self = shared_from_this(), reason = wrote.error()] { self->end(reason); });
    }
    flush_due = !queued.empty() || !session.tls->output().empty();
    if (!flush_due) return;
    watch->await_writable();
    note_holding();
  }

  void note_holding() const {
    if (is_open() && handlers.on_holding) handlers.on_holding();
  }

  Expected<> write() {
    Bytes& output = session.tls->output();
    for (std::size_t chunk = 0; chunk < chunks_written; ++chunk) {
      if (output.empty() && !queued.empty()) KEELHOLD_TRY(session.tls->encrypt(queued.pop_chunk()));
      if (output.empty()) break;
      const auto sent = send_some(session.socket, ByteView(output).subspan(written));
      KEELHOLD_TRY(sent);
      congestion.on_sent(session.socket, *sent);
      written += *sent;
      if (written < output.size()) break;
      output = Bytes();
      written = 0;
    }
    return {};
  }

  void hang_up() {
    watch.reset();
    if (session.socket) discard_unsent_on_close(session.socket);
    session.socket = {};
  }

  void end(const Error& reason) {
    if (!is_open()) return;
    hang_up();
    if (handlers.on_closed) handlers.on_closed(reason);
  }

  EventLoop& loop;
  Session session;
  FrameLimits limits;
  FrameHandlers handlers;
  FrameReader reader;
  CongestionChooser congestion;
  std::optional<Watch> watch;
  bool is_reading = true;
  std::size_t frames_in_this_read = 0;
  std::size_t records_in_this_read = 0;  // that were not full
  struct {
    std::size_t records = 0;
    std::size_t bytes = 0;
  } unfinished;             // what has come since the end of the last frame
  FrameQueue queued;        // not yet encrypted
  std::size_t written = 0;  // of the session's output
  bool flush_due = false;   // deferred, or awaiting the socket
  bool write_failed = false;
};

Connection::Connection(EventLoop& loop, Session session, FrameLimits limits, FrameHandlers handlers)
    : state_(std::make_shared<State>(loop, std::move(session), limits, std::move(handlers))) {
  state_->post_early_input();
}

Connection::~Connection() {
  if (state_->is_open() && !state_->write_failed) std::ignore = state_->write();
  state_->hang_up();
}

bool Connection::send(ByteView frame) {
  return state_->send(frame);
}

void Connection::set_reading(bool reading) {
  if (!state_->is_open() || std::exchange(state_->is_reading, reading) == reading) return;
  state_->watch->set_reading(reading);
  if (reading) state_->post_early_input();
}

std::size_t Connection::partly_read_bytes() const {
  return state_->reader.buffered_bytes();
}

std::size_t Connection::kernel_bytes() const {
  return bytes_in_kernel(state_->session.socket);
}

LinkObservation Connection::totals() const {
  return tcp_totals(state_->session.socket);
}

std::size_t Connection::buffered_bytes() const {
  return partly_read_bytes() + state_->queued.buffered_bytes() + state_->session.tls->buffered_bytes();
}

}  // namespace keelhold
