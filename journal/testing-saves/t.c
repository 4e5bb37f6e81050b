#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <time.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <sched.h>
#include <pthread.h>
#include <semaphore.h>
#include <fenv.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <sys/time.h>
#include <sys/stat.h>
#include <sys/epoll.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#define IS(x) (!strcmp(v[1],x))
double clk(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec+t.tv_nsec*1e-9;}
double now(){return clk(CLOCK_MONOTONIC);}
void nap(double s){struct timespec t={s,(s-(long)s)*1e9};while(nanosleep(&t,&t));}
volatile int fired; void on(int s){fired++;}
void *budget(void*a){timer_t t;struct sigevent e={.sigev_notify=SIGEV_SIGNAL,.sigev_signo=SIGUSR1};timer_create(CLOCK_THREAD_CPUTIME_ID,&e,&t);
 struct itimerspec s={.it_value={2,0}};timer_settime(t,0,&s,0);
 while(!fired&&clk(CLOCK_THREAD_CPUTIME_ID)<4){for(volatile int i=0;i<3000000;i++);nap(.02);}
 printf("fired %d after %.0f s of the thread\n",fired,clk(CLOCK_THREAD_CPUTIME_ID));return 0;}
void *late(void*a){nap(8);puts("late");fflush(stdout);return 0;}
void *waiter(void*a){long k=(long)a;double b=now();int r=0;struct timespec d={8,0},ab;sigset_t m;sigemptyset(&m);sigaddset(&m,SIGUSR2);
 clock_gettime(CLOCK_REALTIME,&ab);ab.tv_sec+=8;struct timeval tv={8,0};struct epoll_event ev;int z=0;sem_t s;sem_init(&s,0,0);
 switch(k){case 0:r=sleep(8);break;case 1:r=poll(0,0,8000);break;case 2:r=select(0,0,0,0,&tv);break;case 3:r=ppoll(0,0,&d,&m);break;
 case 4:r=epoll_wait(epoll_create1(0),&ev,1,8000);break;case 5:r=sigtimedwait(&m,0,&d);break;case 6:r=sem_timedwait(&s,&ab);break;
 case 7:r=syscall(SYS_futex,&z,0,0,&d);break;case 8:r=clock_nanosleep(CLOCK_REALTIME,TIMER_ABSTIME,&ab,0);break;case 9:r=clock_nanosleep(CLOCK_BOOTTIME,0,&d,0);break;
 case 10:r=epoll_pwait2(epoll_create1(0),&ev,1,&d,&m);break;case 11:r=syscall(SYS_nanosleep,&d,0);break;case 12:r=pselect(0,0,0,0,&d,&m);}
 int e=r<0?errno:0;double t=now()-b;char*o;asprintf(&o,"%ld r=%d e=%d %s",k,r,e,t<8?"EARLY":t>9?"LATE":"ok");return o;}
long deep(int n){volatile char b[4000];b[0]=n;if(n%200==0)nap(.05);return n?deep(n-1)+b[0]:0;}
int main(int c,char**v){pthread_t t[20];double b=now();
 if(IS("threadtimer")){signal(SIGUSR1,on);pthread_create(t,0,budget,0);pthread_join(t[0],0);}
 if(IS("leader")){if(!fork()){pthread_create(t,0,late,0);pthread_exit(0);}int s;wait(&s);printf("%d\n",s);}
 if(IS("waits")){for(long k=0;k<13;k++)pthread_create(t+k,0,waiter,(void*)k);for(int k=0;k<13;k++){void*o;pthread_join(t[k],&o);puts(o);}}
 if(IS("random")){size_t n=32<<20;char*p=malloc(n);int f=open("/dev/urandom",0),z=open("/dev/zero",0),s[4]={0};struct iovec io[2]={{p,n/2},{p+n/2,n/2}};
  while(now()-b<7){s[0]+=getrandom(p,n,0)!=n;s[1]+=read(f,p,n)!=n;for(int i=0;i<5;i++)s[2]+=pread(z,p,n,0)!=n;s[3]+=readv(f,io,2)!=n;memset(p,0,n);}printf("short %d %d %d %d\n",s[0],s[1],s[2],s[3]);}
 if(IS("bigwrite")||IS("bigwritev")||IS("waitall")||IS("sockwrite")){int p[2];IS("waitall")||IS("sockwrite")?socketpair(AF_UNIX,SOCK_STREAM,0,p):pipe(p);size_t n=8<<20;unsigned char*m=malloc(n);for(size_t i=0;i<n;i++)m[i]=i*i>>7;
  if(!fork()){close(p[0]);struct iovec io[3]={{m,1000},{m+1000,n/2},{m+1000+n/2,n/2-1000}};if(IS("waitall"))for(int i=0;i<128;i++){write(p[1],m+i*65536,65536);nap(.06);}else printf("%ld\n",IS("bigwritev")?writev(p[1],io,3):write(p[1],m,n));exit(0);}
  close(p[1]);unsigned char*o=calloc(2,n);size_t at=0;long r;if(IS("waitall"))at=recv(p[0],o,n,MSG_WAITALL);else while((r=read(p[0],o+at,60000))>0)at+=r,nap(.05);wait(0);printf("%zu %d\n",at,memcmp(m,o,n));}
 if(IS("sparseshared")){for(int i=0;i<3;i++){char*p=mmap(0,150<<20,3,MAP_SHARED|MAP_ANONYMOUS,-1,0);p[5]=1;}nap(8);puts("done");}
 if(IS("sparsedeleted")){for(int i=0;i<3;i++){int f=open("x",O_RDWR|O_CREAT,0600);ftruncate(f,150<<20);char*p=mmap(0,150<<20,3,MAP_SHARED,f,0);close(f);unlink("x");p[5]=1;}nap(8);puts("done");}
 if(IS("deep")){printf("%ld\n",deep(30000));}
 if(IS("round")){fesetround(FE_UPWARD);feenableexcept(FE_DIVBYZERO);volatile long double x=1;volatile double y=1;for(int i=0;i<160;i++){x=x/3+1.1L;y=y/3+1.1;nap(.05);}printf("%La %a %d %d\n",x,y,fegetexcept(),fetestexcept(FE_ALL_EXCEPT));}
 if(IS("oneshot")){int e=epoll_create1(0),p[2],q[2],n=0;pipe(p);pipe(q);struct epoll_event ev={EPOLLIN|EPOLLET},e2={EPOLLIN|EPOLLONESHOT};epoll_ctl(e,1,p[0],&ev);epoll_ctl(e,1,q[0],&e2);write(p[1],"x",1);close(q[1]);while(now()-b<8)n+=epoll_wait(e,&ev,1,100);printf("%d events\n",n);}
 if(IS("overrun")){timer_t k;sigset_t m;sigemptyset(&m);sigaddset(&m,SIGRTMIN);sigprocmask(SIG_BLOCK,&m,0);struct sigevent e={.sigev_notify=SIGEV_SIGNAL,.sigev_signo=SIGRTMIN};timer_create(CLOCK_MONOTONIC,&e,&k);struct itimerspec s={{1,0},{1,0}};timer_settime(k,0,&s,0);nap(8.5);siginfo_t i;sigwaitinfo(&m,&i);printf("%d periods\n",1+i.si_overrun);}
 if(IS("alarm")){signal(SIGALRM,on);signal(SIGPROF,on);alarm(8);pause();printf("%d %.0f\n",fired,now()-b-.3);}
 if(IS("tick")){signal(SIGALRM,on);struct itimerval s={{2,0},{2,0}};setitimer(0,&s,0);nap(9);printf("%d\n",fired);}
 if(IS("nice")){nice(5);cpu_set_t s;CPU_ZERO(&s);CPU_SET(3,&s);sched_setaffinity(0,sizeof s,&s);nap(8);sched_getaffinity(0,sizeof s,&s);printf("nice %d cpus %d\n",nice(0),CPU_COUNT(&s));}
 if(IS("cpulimit")){signal(SIGXCPU,on);while(clk(2)<1.5){for(volatile int i=0;i<3000000;i++);nap(.03);}struct rlimit r={2,20};setrlimit(RLIMIT_CPU,&r);while(!fired);printf("%.0f\n",clk(2));}
 if(IS("stopped")){int p=fork();if(!p){nap(1);exit(7);}kill(p,SIGSTOP);nap(5);kill(p,SIGCONT);nap(4);int s;waitpid(p,&s,0);printf("%x\n",s);}
 if(IS("append")){int f=open("o",O_WRONLY|O_CREAT|O_APPEND,0400),g=open("s",O_RDWR|O_CREAT,0600);fallocate(g,0,0,4<<20);char*m=mmap(0,4<<20,3,MAP_SHARED,g,0),*pv=mmap(0,4<<20,3,MAP_PRIVATE,g,0);int k=fork();for(int i=0;i<160;i++){if(k){dprintf(f,"%d %d\n",i,pv[i*4096]);m[i*20000]=i;pv[i*4096+9]=1;pwrite(g,"x",1,(5<<20)+i*9000);}nap(.05);}}
}
