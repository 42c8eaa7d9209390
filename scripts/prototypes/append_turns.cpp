// A prototype of right positions for racing appends, with none of a real node's other costs: no disk, TLS or locks.
// Usage, as root, in a mount namespace of its own: append_turns FOLDER NODES SECONDS turns|race
//
// Each node has two FUSE mounts. The front one passes writes through to the back one, and the kernel sends it a
// GETXATTR first. There the node takes the log's turn from the host, and gives the back mount's kernel the true size.
// The append then ends the turn. With `race` no turn is taken, as today.
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <functional>
#include <string>
#include <vector>

using std::string;
using u32 = uint32_t;
using u64 = uint64_t;

enum Opcode { LOOKUP = 1, FORGET, GETATTR, OPEN = 14, WRITE = 16, RELEASE = 18, GETXATTR = 22, INIT = 26, INTERRUPT = 36, BATCH_FORGET = 42 };
constexpr u32 DIRECT_IO = 1, PASSTHROUGH = 1 << 7, LINE = 128;
constexpr u64 FILE_NODE = 2, ASK_FOR_TURN = 0;
constexpr unsigned long BACKING_OPEN = 0x4010e501;

struct Request { u32 length, opcode; u64 unique, node; u32 user, group, thread, padding; char body[16384]; };
struct Stat { u64 inode, size, blocks, times[3]; u32 nanoseconds[3], mode, links, rest[5]; };
struct Tally { std::atomic<u64> appends, wrong, placed[256]; };

int must(int result, const char* what) {
    if (result < 0) perror(what), exit(2);
    return result;
}
void in_child(const std::function<void()>& work) {
    if (fork() == 0) prctl(PR_SET_PDEATHSIG, SIGKILL), work(), _exit(0);
}
void send_number(int socket, u64 number) { must(write(socket, &number, 8), "send"); }
u64 receive_number(int socket) {
    u64 number;
    if (recv(socket, &number, 8, MSG_WAITALL) != 8) _exit(0);
    return number;
}
int without_delay(int socket) {
    int on = 1;
    return setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), socket;
}

// A node sends ASK_FOR_TURN, or the length of an append. Both are answered with the log's end.
void host(int listener, int nodes) {
    int events = epoll_create1(0), holder = -1;
    for (int node = 0; node < nodes; node++) {
        epoll_event event{EPOLLIN, {.fd = without_delay(accept(listener, nullptr, nullptr))}};
        epoll_ctl(events, EPOLL_CTL_ADD, event.data.fd, &event);
    }
    std::deque<int> waiting;
    u64 end = 0;
    for (epoll_event event; epoll_wait(events, &event, 1, -1) == 1;) {
        int sender = event.data.fd;
        u64 length = receive_number(sender), placed = end;
        end += length;
        if (length == ASK_FOR_TURN) waiting.push_back(sender);
        else if (sender == holder) holder = -1;
        if (holder < 0 && !waiting.empty()) holder = waiting.front(), waiting.pop_front(), send_number(holder, end);
        if (length != ASK_FOR_TURN) send_number(sender, placed);
    }
}

int mount_at(const string& point) {
    mkdir(point.c_str(), 0755);
    int device = must(open("/dev/fuse", O_RDWR), "/dev/fuse");
    string options = "fd=" + std::to_string(device) + ",rootmode=40000,user_id=0,group_id=0";
    must(mount("probe", point.c_str(), "fuse.glockworks-probe", 0, options.c_str()), "mount");
    return device;
}
template <class Body> void answer(int device, u64 unique, int error, const Body& body, size_t length = sizeof(Body)) {
    struct { u32 length; int error; u64 unique; Body body; } message{u32(16 + length), error, unique, body};
    must(write(device, &message, message.length), "reply");
}
void answer_as_usual(int device, const Request& request, bool is_front) {
    auto stat = [](u64 node) { return Stat{node, 0, 0, {}, {}, node == FILE_NODE ? 0100644u : 040755u, 1, {}}; };
    struct Init { u32 words[16]; };
    struct Entry { u64 node, generation, entry_seconds, stat_seconds, nanoseconds; Stat stat; };
    struct Attributes { u64 seconds, nanoseconds; Stat stat; };
    switch (request.opcode) {
    case INIT: return answer(device, request.unique, 0, Init{{7, 40, 0, 1 << 30, 0, 4096, 1, 0, is_front ? 1u << 5 : 0, is_front}});
    case LOOKUP: return answer(device, request.unique, 0, Entry{FILE_NODE, 0, 9999, 9999, 0, stat(FILE_NODE)});
    case GETATTR: return answer(device, request.unique, 0, Attributes{9999, 0, stat(request.node)});
    case FORGET: case BATCH_FORGET: case INTERRUPT: return;
    default: return answer(device, request.unique, request.opcode == RELEASE ? 0 : -ENOSYS, 0, 0);
    }
}

void node(int front, int back, int link, std::atomic<u64>& placed, bool takes_turns) {
    struct Opened { u64 handle; u32 flags, backing; };
    struct __attribute__((packed)) Store { u64 node, offset; u32 length, padding; char byte; };
    struct Written { u32 length, padding; };
    pollfd devices[] = {{front, POLLIN, 0}, {back, POLLIN, 0}};
    for (Request request; poll(devices, 2, -1) > 0;) {
        int device = devices[0].revents ? front : back;
        if (read(device, &request, sizeof request) < 0) return;
        if (request.opcode == OPEN) {
            bool only_reads = (request.body[0] & O_ACCMODE) == O_RDONLY;
            answer(device, request.unique, 0, only_reads ? Opened{1, 0, 0} : device == front ? Opened{1, PASSTHROUGH, 1} : Opened{1, DIRECT_IO, 0});
        } else if (request.opcode == GETXATTR && device == front) {
            send_number(link, ASK_FOR_TURN);
            if (u64 end = receive_number(link)) answer(back, 0, 4, Store{FILE_NODE, end - 1, 1, 0, 0});
            answer(front, request.unique, -ENODATA, 0, 0);
        } else if (request.opcode == WRITE) {
            send_number(link, LINE);
            placed = receive_number(link);
            answer(back, request.unique, 0, Written{LINE, 0});
        } else {
            answer_as_usual(device, request, device == front && takes_turns);
        }
    }
}

// A reader's handle uses the front mount's page cache, as any mapping of a real file would.
void show_exclusion(const string& path) {
    for (int first : {O_RDONLY, O_WRONLY}) {
        int earlier = must(open(path.c_str(), first), "open"), later = open(path.c_str(), O_WRONLY - first);
        printf("opening %s: %s\n", first == O_RDONLY ? "to append beside a cached reader" : "a cached reader beside an appender", later < 0 ? strerror(errno) : "done");
        fflush(stdout), close(earlier), close(later);
    }
}

int main(int count, char** words) {
    if (count != 5) return fputs("usage: append_turns FOLDER NODES SECONDS turns|race\n", stderr), 2;
    int nodes = atoi(words[2]), seconds = atoi(words[3]), listener = socket(AF_INET, SOCK_STREAM, 0);
    bool takes_turns = string(words[4]) == "turns";
    auto& tally = *(Tally*)mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
    socklen_t length = sizeof address;
    must(bind(listener, (sockaddr*)&address, length), "bind"), listen(listener, 256), getsockname(listener, (sockaddr*)&address, &length);
    // As real daemons do, ours run ahead of the jobs.
    auto hurry = [] { setpriority(PRIO_PROCESS, 0, -10); };
    in_child([&] { hurry(), host(listener, nodes); });
    for (int number = 0; number < nodes; number++) {
        string place = string(words[1]) + "/" + std::to_string(number);
        int front = mount_at(place + "-front"), back = mount_at(place + "-back"), link = without_delay(socket(AF_INET, SOCK_STREAM, 0));
        must(connect(link, (sockaddr*)&address, length), "connect");
        in_child([&] { hurry(), node(front, back, link, tally.placed[number], takes_turns); });
        struct { int file; u32 flags; u64 padding; } backing{must(open((place + "-back/log").c_str(), O_RDWR), "open"), 0, 0};
        if (takes_turns) access((place + "-front/log").c_str(), F_OK), must(ioctl(front, BACKING_OPEN, &backing), "passthrough");
        if (takes_turns && number == 0) show_exclusion(place + "-front/log");
        int log = must(open((place + (takes_turns ? "-front/log" : "-back/log")).c_str(), O_WRONLY | O_APPEND), "open");
        close(front), close(back), close(link);
        in_child([&] {
            for (char line[LINE] = {}; write(log, line, LINE) == LINE; tally.appends++)
                tally.wrong += u64(lseek(log, 0, SEEK_CUR)) != tally.placed[number] + LINE;
        });
    }
    sleep(1);
    u64 appends = tally.appends, wrong = tally.wrong;
    sleep(seconds);
    printf("%s, %d nodes: %lu appends a second, %lu wrong positions\n", words[4], nodes, (tally.appends - appends) / seconds, tally.wrong - wrong);
    fflush(stdout);
}
