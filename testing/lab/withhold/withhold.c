// Stops single threads of the process that preloads it, as a host does that withholds one core.
//
// WITHHOLD="SHARE MIN_MS MAX_MS": each thread stands still for that share of the time, in bursts that come at random and whose
// lengths are spread evenly over the logarithm of that range. A thread keeps its locks meanwhile.
//
//     cc -O2 -shared -fPIC withhold.c -o withhold.so -lm
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { THREADS_MAX = 1024 };
static double share, min_ms, max_ms;

static void sleep_us(long us) {
    struct timespec left = {us / 1000000, us % 1000000 * 1000};
    while (nanosleep(&left, &left) != 0) {}
}

static void stand_still(int number, siginfo_t *info, void *context) {
    int before = errno;
    sleep_us(info->si_value.sival_int);
    errno = before;
}

static void *strike(void *unused) {
    double mean_ms = (max_ms - min_ms) / log(max_ms / min_ms);
    // Each site's replica meets the same bursts in every run. Its last argument is .../SITE/config.toml.
    char line[4096];
    FILE *arguments = fopen("/proc/self/cmdline", "r");
    long seed = getenv("WITHHOLD_SEED") ? atol(getenv("WITHHOLD_SEED")) : 0, length = fread(line, 1, sizeof line, arguments);
    fclose(arguments);
    for (long at = length > 16 ? length - 16 : 0; at < length; at++) seed = 31 * seed % 1000003 + line[at];
    srand48(seed);
    for (;;) {
        int threads[THREADS_MAX], count = 0;
        DIR *tasks = opendir("/proc/self/task");
        for (struct dirent *it; tasks && count < THREADS_MAX && (it = readdir(tasks));)
            if (atoi(it->d_name) > 0 && atoi(it->d_name) != gettid()) threads[count++] = atoi(it->d_name);
        if (tasks) closedir(tasks);
        if (count == 0) return NULL;
        sleep_us(-log(1 - drand48()) * 1000 * mean_ms / share / count);
        siginfo_t info = {.si_signo = SIGRTMAX, .si_code = SI_QUEUE};
        info.si_value.sival_int = 1000 * min_ms * pow(max_ms / min_ms, drand48());
        syscall(SYS_rt_tgsigqueueinfo, getpid(), threads[lrand48() % count], SIGRTMAX, &info);
    }
}

__attribute__((constructor)) static void begin(void) {
    const char *setting = getenv("WITHHOLD");
    if (!setting || sscanf(setting, "%lf %lf %lf", &share, &min_ms, &max_ms) != 3) return;
    struct sigaction action = {.sa_sigaction = stand_still, .sa_flags = SA_SIGINFO | SA_RESTART};
    sigaction(SIGRTMAX, &action, NULL);
    pthread_t thread;
    pthread_create(&thread, NULL, strike, NULL);
}
